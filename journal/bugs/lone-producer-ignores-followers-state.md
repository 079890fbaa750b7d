# F1122: lone producer ignores followers state

**Found by** an independent, model-run test of storage and resources.

**How it showed.** A lone producer that has once lost old blocks never gets over damaged state, though its follower has that
state.

The operator has given up one old segment with `history forget`. Later a sector of the state goes bad. The
replay from the genesis ends at the gap, and the producer asks no follower, not even with `--trust-disk`. It
says for ever that it is catching up, and names neither the cause nor a remedy. With --control no segment is
lost.

**Cause,** from reading the code. The replay ends at the gap, and by reading a producer takes a follower's state only while it seeks the chain.

**Fix.** It [mends](../mending.md) its own checkpoint with the follower's chunks. It no longer replays towards a gap, and its log names `restore` for the case that no node has them.

**Test.** [`recovery/lone_producer_ignores_followers_state`](../../tests/regression/cases/recovery/lone_producer_ignores_followers_state.py).
