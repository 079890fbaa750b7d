# F1224: restart loses old blocks

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A loss that the chain is said to survive takes final blocks with it, if another producer was down before.

Four founders have added a fifth producer. One is down for a while, on a sound disk. The others give its piece
to a stand-in, and delete their full copies. Two producers are then lost for good, which five survive with an
emergency restart that keeps the chain's "history". The absent one returns, and the three restart the chain.
But the newcomer doubles a founder's piece, and for some segments the stand-in was among the lost. So one
piece is left of the two that are needed. Seven founders fare alike with two down and three lost. With
--control the absent one returns before the loss.

**Cause,** from reading the code. Full copies go once a final quorum holds its pieces, which does not leave enough different pieces in every majority.

**Fix.** A full copy now goes only once the producers who answer would have enough different pieces after the loss of any minority.
Where their duties fall short by `n`, each also keeps the `n` pieces that follow its own. Any set of them then has `n` more, so nobody need agree on who takes what.
If the others take none, as 0.4.0 does not, a producer in the end keeps enough to restore the segment alone. A property test tries every minority.

**Cost.** Only segments that are sealed during such an absence take more room, but for good: two pieces each with 2 of 7 or 12 of 60 absent, and nine with 19 of 60.

Segments are [counted again](newcomer-leaves-too-few-pieces.md) when a producer is added.

**Test.** [`backup/restart_loses_old_blocks`](../../tests/regression/cases/backup/restart_loses_old_blocks.py).
