# F1822: a clerk's correction left the mistake before the board

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** The clerk proposed 80 shares, and then entered the true 10. That succeeded, and the board approved the 80.

**Cause.** The command looked only for proposals that its key had approved, and the staff approve none.

**Fix.** For the staff it fails, and names each proposal that would undo their wish and has no approval or names the same members.
A corrected sheet that still changed another member was not checked at all, even for an officer. Its other rows now are.

**Test.** `tests/regression/cases/treasury/clerks_correction_leaves_the_mistake.py`, and `partial_correction_leaves_the_mistake.py` beside it.

**Cost.** The register records no proposer, so a colleague's proposal is named too.
