# F379: a producer with under 256 MiB free is ready without its share

**Found by** an independent, model-run test of the changes to history. The fix of F401 caused it.

**How it showed.** Three disks of four were replaced, each once the last was ready and healthy, and all old blocks were lost.

**Cause.** Without room it asks for no stripe, and it took that silence for nobody having one.

**Fix.** A try that lacked room excuses no segment, so the producer stays `rebuilding`. It votes meanwhile.

**Test.** `a_wiped_producer_with_no_room_for_its_share_is_rebuilding_until_room_is_made` in `crates/sim/tests/cluster/salvage.rs`, which failed without the fix, and `tests/regression/run F379`. That script had taken readiness for granted, and now accepts a producer that says why it is not ready.

**Cost, and what is left.** Such a producer is not ready until room is made, however small its share. Each segment that it will not ask for also holds up the mending of older ones for 60 s (`--mend`). There was no time for that.

**A second reading**, model-run and of the code alone, adds this. Failures at other segments still add up, and after 30 s of those every awaited segment is excused, also one that only lacked room.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
