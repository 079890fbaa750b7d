# F3190: `producers` advised a restart beside a rebuilding producer

**Found by** reading the fix of [F3020](slow-producer-is-called-missing.md).

**How it showed.** That fix counted producers that are `slow` or `behind`. One that is `rebuilding` or `split` votes too. So with two of seven dead and one on a new disk, the command still named `chain restart`.

**Fix.** The advice counts those as well. It does not count one that is `recovering`, since that may wait for a restart.

**Test.** `a_producer_that_still_votes_is_no_reason_for_a_restart`. It was not tried on real nodes.
