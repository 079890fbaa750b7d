"""When finality needs a producer that is a few blocks behind, half of the load is refused, and senders wait
40 s.

Seven producers carry 10,000 transactions a second. One shares its core with busy loops, and has no clients.
It runs blocks more slowly than they come, but logs each in time, so it can vouch for up to 256. Two others,
which have no clients either, are then cut off for 30 s. Finality stays one block behind, yet half of the load
is turned away.

Promise: "Finality should not wait for the slowest of 41 producers to execute" (docs/internals/consensus.md),
and the large day's p99 with a third of the producers cut off.

Cause: two brakes, of which either is enough. `Spreader::enough` and `recipient_links` in
crates/replica/src/pool make a needed laggard a recipient again, and each author's window then waits for its
receipts, which follow its checks of every signature. It fetched the same batches unchecked, and in time,
while it was not needed. And in `Chain::review_capacity` in crates/replica/src/chain/capacity.rs,
`VOUCHING_STRETCH` ends at 4 blocks behind. From 5 on, its capacity for *running* blocks binds in full, so the
chain's falls to the floor of 1 million units at once.

The control has the same slow producer, and no cut. It needs 4 cores.
"""

import os
from statistics import mean

from harness.bench import Bench
from harness.case import CONTROL, broken, say, verdict
from harness.cluster import Cluster
from harness.crowding import LARGE, MIX, SETTINGS, busy_loop, confine

RATE, SLOW, CUT_AT, CUT_FOR, SECONDS = 10_000, 4, 20, 30, 70
cores = sorted(os.sched_getaffinity(0))
if len(cores) < 4:
    broken("it needs 4 cores")
net = Cluster(7, block_time="2s", sets=LARGE, settings=SETTINGS)
people = "accounts = 200_000, senders = 30_000, holders = 40_000, claims = 0.1"
entrances = "reads = 0, request_size = 20, observer = 0, through = [0, 1, 2, 3]"
bench = Bench(net, f'duration = "{SECONDS}s"\nload = {{ rate = {RATE}, {people}, {MIX}, {entrances} }}')
for i, node in net.nodes.items():
    confine(node.pid, cores[:1] if i == SLOW else cores[1:])
confine(bench.process.pid, cores[1:])
os.sched_setaffinity(0, cores[1:])
for _ in range(24):
    busy_loop(cores[0], SECONDS)

for second in range(10, SECONDS, 5):
    bench.sleep_until(second)
    quick, slow = net.metrics(0), net.metrics(SLOW)
    behind = quick["confirmed_height"] - slow["confirmed_height"]
    logged = slow['job_seconds_count{job="write_block"}']
    say(
        f"{second} s: confirmed {quick['confirmed_height']:.0f}, final {quick['final_height']:.0f},",
        f"capacity {quick['capacity_units'] / 1e6:.1f} million; the slow one is {behind:.0f} "
        f"behind, and has logged {logged:.0f}",
    )
    if second == CUT_AT and not CONTROL:
        net.cut(pair for away in (5, 6) for other in range(5) for pair in ((away, other), (other, away)))
    if second == CUT_AT + CUT_FOR:
        net.cut([])
report = bench.report()
rates, waits = report["windows_final_per_s"], report["windows_p99_ms"]
say("final a second, in each 10 s:", *rates)
say("p99 in ms, of those due in each 10 s:", *waits)
rate = mean(rates[CUT_AT // 10 : (CUT_AT + CUT_FOR) // 10])
worst = max(waits[CUT_AT // 10 :])
figures = f"{rate:.0f} of {RATE} a second were final meanwhile, and the worst p99 was {worst / 1000:.1f} s"
verdict(worst > 15_000, figures)
