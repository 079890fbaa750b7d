# F2349: a newcomer that has jumped stops restored producers

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** As [F2224](idle-newcomer-stops-restored-producers.md), but the newcomer had joined by a state sync after the backup. At the next short stall the restored producers took its lost change, and never voted again.

**Cause.** The newcomer has no hash at the height of their final block, and `compare_final` takes that for no conflict. `believes` takes a newcomer's word even at a producer that has gone back.

**Open.** Withholding handovers whenever no comparison can be made would strand a producer that slept while its colleagues were replaced. A narrower way is for a producer that has gone back to believe only a newcomer that it has dialled.

**Test.** [`strays/jumped_newcomer_stops_restored_producers`](../../known-bugs/cases/strays/jumped_newcomer_stops_restored_producers.py), which is expected to fail.
