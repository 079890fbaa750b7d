# F3249: A halt within a key's delay shortens the time to object

**Found by** a model-run test of 0.6.0.

**How it showed.** The chain was down for 25 s of a delay of 30 s. The board's key took the account when the member had had under half of her time.

**Cause.** Only a halt that covered the delay's very end was added.

**Fix.** Rules 7 add every halt since the change began. A change that was due before the move stays in effect, though nothing had settled it.

**Test.** `members/halt_eats_the_time_to_object`, and `crates/ledger/tests/ledger/members/late.rs`.
