"""One of four producers is down, and another has a line of 2.5 Mbit/s, which carries the usual 2,000
transfers a second. For 10 s, three times as many arrive.

Blocks then stop altogether, and do not return when the surge ends, although three producers are linked and
the line is full the whole time. The nodes go on accepting every transfer. With --control there is no surge.
With --all-up 1 the fourth producer stays up. --queue-ms is the line's buffer, and --both-ways 0 caps only
what the producer receives. It needs root.
"""

from harness.bench import Bench
from harness.case import CONTROL, say, sh, verdict
from harness.cluster import Cluster
from harness.cores import options

given = options(kbit=2500, rate=2000, queue_ms=100, both_ways=1, all_up=0, seconds=60)
net = Cluster(4, block_time="2s", settings=["chain.archive=false"])
load = (
    f"rate = {given.rate}, accounts = 20_000, senders = 2_000, request_size = 20, reads = 0, through = [0, 1]"
)
surge = "" if CONTROL else f'[[surges]]\nat = "20s"\nfor = "10s"\nrate = {2 * given.rate}\n'
bench = Bench(net, f'duration = "{30 + given.seconds}s"\nload = {{ {load} }}\n{surge}', [0, 1])
if not given.all_up:
    net.kill(3)
ends = [([], "v2x"), (net.inside(2), "eth0")][: 1 + given.both_ways]
for inside, device in ends:
    cap = f"tbf rate {given.kbit}kbit burst 32k latency {given.queue_ms}ms"
    sh(*inside, "tc", "qdisc", "add", "dev", device, "root", *cap.split())

heights, causes = [], set()
for second in range(10, 31 + given.seconds, 10):
    bench.sleep_until(second)
    heights.append(net.get("/v1/status")["confirmed_height"])
    seen, pool = net.get("/v1/producers")["producers"][2], net.metrics(0).get("pool_transactions")
    causes.add(seen["strain"])
    say(f"{second} s: block {heights[-1]}, pool {pool}; node2 is {seen['condition']}, cause {seen['strain']}")
for inside, device in ends:
    sh(*inside, "tc", "qdisc", "del", "dev", device, "root")
report = bench.report()
say("p99 in ms, of those due in each 10 s:", *report["windows_p99_ms"])
say("final a second, in each 10 s:", *report["windows_final_per_s"])
say({it: report[it] for it in ("longest_block_gap_ms", "refused_as_full", "worst_window_p99_ms")})
blocks, slots = heights[-1] - heights[2], given.seconds // 2
said = f"{blocks} of the {slots} slots after the surge had a block"
if blocks < slots / 2:
    verdict(True, f"the chain halts: {said}")
is_unnamed = report["refused_as_full"] > 0 and not given.all_up and "link" not in causes
verdict(is_unnamed, "the chain halts or slows, and `producers` names no cause", said)
