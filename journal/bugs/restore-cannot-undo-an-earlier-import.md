# F1916: restore cannot undo an earlier import

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A sheet that was cut short removes 2,000 members. Before anyone notices, a second whole sheet changes one
member's shares. The manual says that `--restore --same-people` then brings back all whom the mistake removed.
But each chunk of an import makes a revision, and only the latest import's chunks are known to belong
together. So the command takes them for leavers of different changes, and wants an address in each row.
With --control the later change is made with `--changes`.

**Cause.** treasury/src/import/leavers.rs `first_revision_of` groups revisions only for `summary.import`, the latest. An earlier import's chunks each count as a change, and `earlier` ignores `are_vouched`. Four removals are enough.

**Fix.** The register already stores the revision at which each change began, for the totals of running payouts. The command now groups revisions by that.

**Test.** [`treasury/restore_cannot_undo_an_earlier_import`](../../tests/regression/cases/treasury/restore_cannot_undo_an_earlier_import.py).
