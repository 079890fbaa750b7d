# F15: a node that was just cut off answered `max_age_ms=0` as current

**Found by** the project's own records: [freshness.md](../freshness.md) called it the limit of the design.

**How it showed.** A follower whose link had just gone silent answered with a balance that lacked a final payment.

**Cause.** After two silent heartbeats the node waived the demand until its window ended.

**Fix.** It never does. It waits a second, and answers 503.

**Tests.** `api::freshness::a_node_that_has_just_been_cut_off_does_not_waive_a_demand` fails with the waiver. The script passes. Seven tests of payments and
racing officers failed with the fix: each keeps a transaction pending by cutting its node off, and relied on the waiver for its command's reads.
Their commands go through a front that takes `max_age_ms` out (`tests/nodes/lenient.rs`), and their assertions are unchanged.

**Cost.** A new command is refused from the first moment of a halt, and not only after three seconds.
