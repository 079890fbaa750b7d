# F2221: upgrade rewrites restarts

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** A producer that accepted an emergency restart under 0.4.0 cannot go back to 0.4.0, though it is on rules 4.

Its operator gave only the hash, long before the upgrade. Today's node rewrites the file `restarts` as it
starts, in a form that 0.4.0 calls damaged. With --control the operator gave the pledges too.

**Cause.** replica/src/succession.rs Succession::bind (9afd47bd) runs at every start for a restart that was accepted by hash alone, also long ago under 0.4.0, and Home::save always writes "marrowgate restarts 2". 0.4.0 then exits with 78, "restarts is not valid: it is damaged". Fix: write format 1 whenever `pledged.earlier` is empty.

**Fix.** The file is written in the first format whenever that can say all. The fix of F2000 had caused this.

**Test.** [`recovery/upgrade_rewrites_restarts`](../../tests/regression/cases/recovery/upgrade_rewrites_restarts.py).
