"""Two of seven producers are cut off, and each sync takes 1 s on the disk of a third, which finality needs.

Blocks still become final, but senders wait up to ten slots.
With --control its disk is sound. It needs root and strace.
"""

from harness.bench import Bench
from harness.case import CONTROL, say, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs

net = Cluster(7, block_time="2s", settings=["chain.archive=false"])
load = "rate = 2_000, accounts = 20_000, senders = 2_000, request_size = 20, reads = 0, through = [0, 1, 2]"
bench = Bench(net, f'duration = "70s"\nload = {{ {load} }}\n', [0, 1, 2])
bench.sleep_until(10)
net.cut(pair for a in (5, 6) for b in range(5) for pair in ((a, b), (b, a)))
if not CONTROL:
    delay_syncs(net, 4, 1)
bench.sleep_until(70)
net.cut([])
report = bench.report()
say("p99 in ms, of those due in each 10 s:", *report["windows_p99_ms"])
say("final a second, in each 10 s:", *report["windows_final_per_s"])
verdict(
    report["worst_window_p99_ms"] > 10_000, f"the worst 10 s had a p99 of {report['worst_window_p99_ms']} ms"
)
