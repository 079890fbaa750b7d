# F2222: founders ignore marks of the last release

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** Two founders that are restored from before the chain grew replace final blocks, if 0.4.0 wrote their marks.

This is recovery/founders_ignore_their_marks where the disks are lost under 0.4.0, and today's release does
the restore. The marks show a later epoch but no roster, which is taken for "no producer was added". With
--control the chain was upgraded before the loss.

**Cause.** producer/restore.rs await_followers: `marked.roster <= known.roster().len()` holds for a mark of 0.4.0, whose roster reads as 0 ("does not say"), so with two or more founders the mark's later epoch is ignored. Fix: with roster 0, any later epoch counts, as it does for a lone founder.

**Fix.** If a mark has no roster, any later epoch makes the producer wait. So a restore from before a mere change of parameters, with marks of 0.4.0, needs `--ignore-followers`.

**Test.** [`recovery/founders_ignore_their_marks --old`](../../tests/regression/cases/recovery/founders_ignore_their_marks.py).
