# F1106: denied payment gets a second end

**Found by** an independent, model-run test of clients' records.

**How it showed.** After a state sync, a node gives a denied transaction another final status than the other nodes do.

A member's key drops itself, so its payment is denied in block h, and the key pays the fee. A follower that
was cut off holds a copy, and later syncs past h. A denied transaction uses no nonce, so the follower takes it
for pending, and it goes into a second block as a repeat. The member then pays with their other key, under the
nonce that is still free. `first_repeat` in crates/index/src/snapshot.rs now takes the repeat for the end of a
nonce's loser: it is `final` with another height, cause and fee, and names a winner that came after it.

With --control the follower runs the blocks instead of syncing.

**Cause.** `first_repeat` takes every repeat for the loser of a nonce.

**Fix.** The state keeps the id of every denied transaction. A repeat of one is never its end, so a node that lacks the receipt says that it lacks that history. Comparing the heights of the repeat and the winner would not do, since either may come first.

**Test.** [`api/denied_payment_gets_a_second_end`](../../tests/regression/cases/api/denied_payment_gets_a_second_end.py).
