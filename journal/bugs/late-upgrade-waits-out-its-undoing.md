# F2101: late upgrade waits out its undoing

**Found by** an independent, model-run test of the engine and of late approvals.

**How it showed.** A late copy of an upgrade lands after it was undone, and its migration runs twice, if it waits in line.

The owner sends version 2 through a follower that goes down before it passes that on. She runs the command
again at another node, and later puts version 1 back, with a long migration. The follower returns while that
runs, so the copy waits in line. Nothing then asks whether the code has gone and come back. With --control
the follower returns after the migration.

**Cause.** crates/ledger/src/engine/approvals.rs `has_come_back` is asked only in `overtaken`, on arrival, and only if the contract has that code just then. `judge_upgrade` (upgrades.rs) never asks, and `Prepaid` does not keep the signing date. A copy that arrives while the contract is locked or has a line, as during the rollback's migration, lands afterwards.

**Fix.** An upgrade keeps its date in line, and fails if another has landed since. See [Late words](../late-words.md).

**Test.** [`contracts/late_upgrade_waits_out_its_undoing`](../../tests/regression/cases/contracts/late_upgrade_waits_out_its_undoing.py).
