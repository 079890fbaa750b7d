"""After one pause of a few seconds, every vote on a busy ballot is parked, and the line only grows.

A producer with half a core runs 4,000 votes a second, each in its own block, beside ten long calls. It is
paused for 8 s, so that the next block has more votes than effort, and parks some. From then on every new vote
joins that line, which moves more slowly than they come.

Promise: "a line moves faster than calls run without one" (crates/ledger/src/engine/scheduler/shares.rs), and
an overload ends when its cause does.

Cause: `Shares::of` and `end_new` in shares.rs, and `hold` in release.rs. In the large profile new calls have
over 1 s of a block's effort, and lines 0.2 to 0.6 s and whatever extensions the machines have room for. A
call to a contract with a line is parked, and the share that it leaves unused is lost: `owed_releases` is read
only up to rules 3. Parking also costs time, which leaves room for fewer extensions.

The control has no pause. It needs 2 cores.
"""

import os
import signal
import time

from harness.bench import Bench
from harness.case import CONTROL, say, verdict
from harness.cores import options, pin, take_cores
from harness.crowding import LARGE, SETTINGS, busy_loop, confine
from harness.net import Net

given = options(rate=4_000, seconds=70, loops=1, long_calls=10, large=1, pause=8)
net = Net(1, block_time="2s", sets=LARGE if given.large else (), settings=SETTINGS)
members = given.rate * (given.seconds + 5)
long_calls = f"computations = {{ count = {given.long_calls}, heap_bytes = 100_000, pages_per_step = 4 }}"
scenario = f"""duration = "{given.seconds}s"
{long_calls if given.long_calls else ""}
load = {{ rate = {given.rate}, accounts = {members}, senders = {members}, votes = 1.0, \
reads = 0, request_size = 50, crowded = true }}
"""
bench = Bench(net, scenario)
pin(net, core := take_cores(1))
confine(bench.process.pid, sorted(os.sched_getaffinity(0)))
for _ in range(given.loops):
    busy_loop(core[0], given.seconds)
bench.sleep_until(10)
if not CONTROL:
    net.signal(signal.SIGSTOP, 0)
    time.sleep(given.pause)
    net.signal(signal.SIGCONT, 0)
lengths = []
for second in range(22, given.seconds, 4):
    bench.sleep_until(second)
    lengths.append(int(net.metrics(0)["waiting_calls"]))
say("calls that wait, every 4 s:", *lengths)
report = bench.report()
say("p99 in ms, of those due in each 10 s:", *report["windows_p99_ms"])
verdict(
    lengths[-1] > max(lengths[:2]) / 2,
    f"{report['parked_calls']} votes were parked, and the line went from {lengths[0]} to {lengths[-1]}",
)
