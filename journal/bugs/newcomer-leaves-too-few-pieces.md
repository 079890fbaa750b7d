# F2002: adding a producer while another is down leaves too few pieces

**Found by** the project's own records, which admitted it.

**How it showed.** One of four founders was down while history was shared and a fifth producer was seated. Two founders were then lost, which five survive. Three of the first six segments were gone.

**Cause.** A larger committee outlasts a larger loss, but only a removal counted the different pieces again.

**Fix.** Every change of seats makes [that count](removals-leave-blocks-on-leavers.md), in which a newcomer holds nothing.

**Cost.** Adding a producer while another is down or rebuilding may wait until the others have read the whole history, and their spares stay.

**Test.** [`recovery/newcomer_leaves_too_few_pieces`](../../tests/regression/cases/recovery/newcomer_leaves_too_few_pieces.py).
