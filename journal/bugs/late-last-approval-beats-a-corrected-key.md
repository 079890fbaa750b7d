# F2100: late last approval beats a corrected key

**Found by** an independent, model-run test of the engine and of late approvals.

**How it showed.** With two officers, a late approval of a `replace-key` takes the place of the one that corrected it.

Ann proposes a wrong key. Bob approves it through a follower that goes down before it passes that on. Both
then name the right key, which the manual says takes the place of the first. The follower returns, and the
wrong key gets the account, since only a motion's first approval is asked whether it is late. With --control
Bob's approval reaches the chain in time.

**Cause.** crates/ledger/src/engine/guard.rs `is_late` returns false as soon as the motion has a row, so only a first approval is compared with `replacement_signed`. With two officers the late copy is the last approval, and `carry_out` puts the wrong key in the right one's place.

**Fix.** Every approval of a replacement is compared with the latest that was carried out, and the older motion is listed as lapsed. A test of the clients found it too. See [Late words](../late-words.md).

**Test.** [`contracts/late_last_approval_beats_a_corrected_key`](../../tests/regression/cases/contracts/late_last_approval_beats_a_corrected_key.py).
