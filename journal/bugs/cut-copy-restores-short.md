# F1021: a cut copy of a continuous backup restores short

**Found by** an independent, model-run test of backups.

**How it showed.** A copy stopped among the manifests. It had blocks up to 81, and `restore` succeeded at 41.

**Cause.** Readers followed the highest manifest, and never looked beyond it.

**Fix.** They list the parcels and take any that has further blocks, which their hashes and certificates prove. One that is cut or unreadable is damage. Refusing was rejected, because a crash between a parcel and its manifest looks the same.

**Test.** `tests/regression/run backup/cut_copy_restores_short`, which shows the bug on 0.4.0.

**Cost, and what is left.** One listing of all parcels. `verify` may name a later block than the metric.
