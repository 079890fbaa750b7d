"""The upload of a list comes in one burst, which makes everyone wait and parks ordinary calls.

A producer has half a core, and carries 8,000 transactions a second with their usual wait. Two fifths are
votes on a ballot. A treasurer then uploads a list of 2 million rows, which is 16,000 calls. One block takes
them all, and can run a few dozen.

Promise: "dear calls leave the rest to cheap ones, wherever those lie in the block"
(crates/ledger/src/engine/scheduler/room.rs), and the large day's p99.

Cause: `Sender::send_stages` in crates/treasury/src/import.rs sends 20,000 chunks at once, and nothing paces
them. They go as ordinary batches, up to a capacity that no heavy block has tested. `for_new_calls` in
crates/ledger/src/engine/scheduler/shares.rs charges the handling of them all to the share of new calls, which
falls from about 1.5 s to its floor of 0.25 s. So votes are parked too, and then wait in a line of their own.
Any call that lacks effort also spoils the block's parts (`Parts::finish`), so the heaviest block is run
twice.

The control has no list. It needs 2 cores.
"""

import os

from harness.bench import Bench
from harness.case import CONTROL, broken, say, verdict
from harness.cores import options, pin, take_cores
from harness.crowding import LARGE, SETTINGS, busy_loop, confine
from harness.net import Net

given = options(rows=2_000_000, rate=8_000, seconds=60, loops=1)
if len(os.sched_getaffinity(0)) < 2:
    broken("it needs 2 cores")
net = Net(1, block_time="2s", sets=LARGE, settings=SETTINGS)
scenario = f"""duration = "{given.seconds}s"
payout = {{ at = "0s" }}
surges = [{{ at = "20s", for = "{given.seconds - 20}s", rate = {given.rate - 500} }}]
computations = {{ count = 10, heap_bytes = 100_000, pages_per_step = 4 }}
{"" if CONTROL else f'list = {{ at = "20s", rows = {given.rows} }}'}
[load]
rate = 500
accounts = {given.rows}
senders = 200_000
keyless = true
keys = "uniform"
votes = 0.4
reads = 0
resend = true
request_size = 50
crowded = true
"""
bench = Bench(net, scenario)
bench.sleep_until(18)
pin(net, core := take_cores(1))
for _ in range(given.loops):
    busy_loop(core[0], given.seconds)
confine(bench.process.pid, sorted(os.sched_getaffinity(0)))
for second in range(20, given.seconds, 2):
    bench.sleep_until(second + 1.5)
    it = net.metrics(0)
    names = (
        "confirmed_height round streamed_blocks_total rerun_blocks_total capacity_units "
        "held_batch_bytes waiting_calls waiting_lines"
    )
    say(*(f"{name.removesuffix('_total')} {it.get(name, 0):.0f}," for name in names.split()))
report = bench.report()
waits, parked = report["windows_p99_ms"][2:], report["parked_calls"]
say("p99 in ms, of those due in each 10 s:", *waits, report["list"])
verdict(
    parked or max(waits) > 5_000,
    f"{parked} ordinary calls were parked, and the worst p99 was {max(waits) / 1000:.1f} s",
)
