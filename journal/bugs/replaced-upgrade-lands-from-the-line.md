# F1863: replaced upgrade lands from the line

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** An upgrade that waited for a lock landed, though its sender had since approved another.

**Cause.** That of [F1862](replaced-upgrade-still-lands.md).

**Still open.** An upgrade is now compared with its sender's present approval again when it begins, but the case still fails. The likely cause is a tie: an approval that is signed just after the upgrade's block bears that block's time, and does not count as later.

**Test.** `known-bugs/cases/disputes/replaced_upgrade_lands_from_the_line.py`.
