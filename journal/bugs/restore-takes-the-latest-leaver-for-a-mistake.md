# F1912: restore takes the latest leaver for a mistake

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** A mistaken import gives 1002 a wrong address, and removes nobody. Then Ada, member 1001, leaves, and her id
goes to Zed. The treasurer undoes the mistake by the right sheet and --restore, with the --same-people that
the move demands. The command takes the register's latest change for the mistake, so Zed's shares land on
Ada's account, and she spends his dividend. With --control she leaves before the mistake, and it asks.

**Cause.** treasury/src/import/leavers.rs `Leavers::check` takes the change that last removed anyone for the mistake, even if the addresses that are being restored were retired by another.

**Fix.** Nothing records which change was the mistake, so the command no longer takes the latest for it. Leavers come back by their id alone only if the importer
vouches for them, or the sheet has just the totals from before the latest change and that change removed them. Either way the sheet must move nobody.
Comparing the revision of the restored addresses would have missed a mistake that changed only shares. The cost is one more option, or two imports, for a mixed undoing.

**Test.** [`treasury/restore_takes_the_latest_leaver_for_a_mistake`](../../tests/regression/cases/treasury/restore_takes_the_latest_leaver_for_a_mistake.py).
