# F3403: sound disks of 0.6.0 without marks are taken for those of 0.4.0

**Found by** a model-run test of the fix of F3220.

**How it showed.** Producers on rules 4 had run 0.6.0 with `--marks none`, and got a folder of marks with the upgrade. All were blank, and the chain stopped.

**Cause.** The fix of [F3220](snapshot-from-before-the-upgrade-votes.md) took any log of rules 4 for that of 0.4.0.

**Fix.** A log is not of 0.4.0 if a later release has saved an index of it. The first verdict is saved, since a start saves such an index too.

**Test.** [`recovery/sound_disks_without_marks_are_taken_for_0_4_0`](../../tests/regression/cases/recovery/sound_disks_without_marks_are_taken_for_0_4_0.py).
