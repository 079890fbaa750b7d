# F2349, F2353: a newcomer that has jumped stops restored producers

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** As [F2224](idle-newcomer-stops-restored-producers.md), but the newcomer had joined by a state sync after the backup. At the next short stall the restored producers took its lost change, and never voted again.

**Cause.** The newcomer has no hash at the height of their final block, and `compare_final` takes that for no conflict. `believes` takes a newcomer's word even at a producer that has gone back.

**Fix.** A producer that has gone back believes a newcomer only if that one is among its seeds. The first attempt asked whether it had dialled the newcomer. But the mesh does not report its dials, so no seed would have counted.

**Other ways.** Withholding handovers whenever no comparison can be made would strand every producer that slept while its colleagues were replaced.

**Cost.** A producer that has once gone back, and then sleeps while all its running colleagues are replaced, needs one of the new ones in `peers.seeds`, under the address that it advertises.

**Open, as F2353.** If the lost newcomer is among their seeds, the producers still believe it and stop. They keep their blocks ([F2352](restored-producers-jump-to-a-lost-branch.md)), and go on from them once it is stopped and they get `--trust-disk --ignore-followers`.

**Test.** [`recovery/jumped_newcomer_stops_restored_producers`](../../tests/regression/cases/recovery/jumped_newcomer_stops_restored_producers.py). With `--seed` it is expected to fail.
