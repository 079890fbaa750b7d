# F2006: producers that are rolled back without their marks replace final blocks

**Found by** the project's own records, which admitted it.

**How it showed.** All four producers were rolled back and lost their marks, and replaced a final payment. So did three, if the fourth had been down since the snapshots.

**Cause.** No disk and no running node holds anything from after the snapshots.

**Why it stays.** Take a power cut at the moment of the snapshots, after which the same producers start in new containers. Every disk, mark and message is the same, and that chain must go on unattended.
Waiting whenever the marks are gone [was tried](founder-has-no-seeds-to-await.md), and halted it. A clock does not help, since a power cut can last as long. With the marks kept they wait, as the control shows.

**Checked** by an independent, model-run reading. The argument holds for what a node has today. Only state outside the rollback would defeat it, such as a required witness or a conditional write to a bucket, and that would cost availability.

**In the end.** Ended by [timelines](../timelines.md). A producer whose mark is gone is blank, so it votes only with sound witnesses or after a restart.

**Test.** [`recovery/rollback_without_marks`](../../tests/regression/cases/recovery/rollback_without_marks.py).
