# F280: a cancel loses if its node is out of reach

The project's own records admitted it, as the limit of [F151](cancel-loses-after-short-cut.md).

**How it shows.** A node that is cut off accepts a cancel. The other producers later make a block that pays its target.

**Cause.** They have never heard of the cancel.

**No fix exists.** The others get the same messages whether that node has a cancel or has died. They must make blocks if it has died, since a majority is connected. So they
make the same blocks if it has a cancel. The node could refuse the cancel, which would then lose for certain, where now it wins whenever the link returns in time.

The sender is not misled: `cancel` says that it has succeeded only once a block shows that, and names the winner otherwise. With several nodes in `--api` it moves to one that is current.

**Test.** `tests/regression/run F280`.

**A second reading**, model-run and of the code alone, adds this. The argument holds where only the cut-off node has the cancel. It does not show that the limits on passing cancels on (F346) cannot be lifted.

**What is left is now part of the fault model**, and no page promises that a cancel wins. [What an acknowledgement promises](../what-an-acknowledgement-promises.md) has the argument.
