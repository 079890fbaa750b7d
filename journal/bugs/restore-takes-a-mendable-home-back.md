# F2367: restore takes a mendable home back

**Found by** an independent, model-run test of upgrades and restores.

**How it showed.** A home with given-up blocks had lost `checkpoints`. `restore --partial` of an old backup took it back by 500 final blocks, and its lone producer did not start.

**Cause.** `Source::open` knows states only from that file, and does not make it again as a start does.

**Fix.** Where that file is lost, a source takes its last stored state that its log calls final, as a start does.

**Test.** [`backup/restore_takes_a_mendable_home_back`](../../tests/regression/cases/backup/restore_takes_a_mendable_home_back.py).
