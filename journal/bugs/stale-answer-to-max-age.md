# F373: a status that demands `max_age_ms` is answered stale

**Found by** an independent, model-run test of clients' records against the promises.

**How it shows.** While a block may be final at a producer that is out of reach, a transaction's status with `max_age_ms=0` gets 200, 11 s old, with `final: false`. It is marked stale. A simulation runs then too, and is marked.

**Cause.** The demand is judged by the confirmed state's age before the handler runs. A reply that denies finality then takes the final state's age, and is not judged again (`hold_to` in `crates/http/src/freshness.rs`).

**Why it is open.** Answering 503 there takes one line, but that status is also how a sender learns that a transaction is confirmed, and a demand for a fresh one would then fail for as long as finality is in doubt.
The request would have to say which level it asks about, as a read of an account does. There was no time to change both clients for that and test them.

**Test.** `tests/regression/run F373`.

**Fixed** in that way. `at` now says which level a status asks about. With `max_age_ms` and without `at=confirmed`, the request first waits for the final state to meet its demand, and a reply that denies finality gets 503 if it has not.
Judging the age only afterwards would have refused `max_age_ms=0` on a healthy chain, whenever the votes to finalize were under way. Both clients' waits say `at=confirmed`, and `status ID` shows such an answer as `STALE`.
A simulation was never at fault: it gave no `max_age_ms`, and was marked.
