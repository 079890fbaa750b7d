# F1127: a client's read hid damage, and no follower could join

**Found by** an independent, model-run test of storage and resources.

**How it showed.** Once a read had met a bad sector, a new follower of that producer never got its state.

**Cause.** The request only logged the damage. The chunk left the index, so everyone else later took it for merely absent.

**Fix.** The store notes any chunk that a tree's reader finds lost, and the node stops on that note, so that its next start mends the state.

**Test.** The case `recovery/read_hides_damage_from_joiners`, which fails on 0.4.0.

**Left.** A lone producer that lacks some old blocks cannot mend its state. It is not stopped by a read, which would end its chain, and still calls itself healthy.
