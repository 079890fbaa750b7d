# F1119: a node that knew of damaged state called itself healthy

**Found by** an independent, model-run test of storage and resources.

**How it showed.** After one bad sector, 20 of 5,000 balances answered 500 until a restart, and `/v1/health` was 200.

**Cause.** The request only logged the damage. The chunk left the index, so everyone else later took it for merely absent.

**Fix.** The store notes any chunk that a tree's reader finds lost, and the node stops on that note, so that its next start mends the state.

**Test.** The case `recovery/damaged_state_looks_healthy`, which fails on 0.4.0.

**Left.** A lone producer that lacks some old blocks cannot mend its state. It is not stopped by a read, which would end its chain, and still calls itself healthy.
