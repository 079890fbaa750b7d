# F2005: a founder on a new machine cannot know that its chain has grown

**Found by** the project's own records, which admitted it.

**How it showed.** A founder was restored on a new machine from a backup of when it was alone. With `--trust-disk` and no other node running, it replaced final blocks.

**Cause.** Nothing that it has or hears is from after the backup.

**Why it stays.** Take a chain whose only producer loses its machine just after that backup. Its restored home, its options and its silent network are the same, and it must go on. Any running node that dials it stops it, as the control shows, and so do [its marks](founders-ignore-their-marks.md) or its continuous backup.

**Checked** by an independent, model-run reading. The argument holds for what a node has today. Only state outside the rollback would defeat it, such as a required witness or a conditional write to a bucket, and that would cost availability.

**Test.** [`recovery/founder_on_a_new_machine`](../../tests/regression/cases/recovery/founder_on_a_new_machine.py).
