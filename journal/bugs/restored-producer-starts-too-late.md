# F1201: the manual's recovery began the chain again at block 0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One producer of four was restored, and all started with `--trust-disk` at once. The three empty ones made other blocks final, and proved a balance of 0 for a paid account.

**Cause.** The restored one replayed its blocks before it opened its port. The others were a majority, and waited only 4 to 16 s.

**Fix.** That of [F1006](empty-producers-ignore-a-followers-backup.md): producers that have found no block wait, however long it takes.

**Test.** The case `recovery/restored_producer_starts_too_late`, which fails on 0.4.0.
