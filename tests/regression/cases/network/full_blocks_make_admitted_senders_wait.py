"""Blocks hold about 1,150 transfers a second, and for 60 s three times as many are offered, through every
producer. A sender who is refused gives up, so every wait here is that of an admitted transfer.

Goodput stays level, but admitted senders wait about ten slots where they usually wait one, since each
producer's pool takes up to two whole blocks. With --control 1,000 a second are offered.
"""

from harness.bench import Bench
from harness.case import CONTROL, say, verdict
from harness.cores import options
from harness.net import Net

given = options(producers=4, scale=1)
net = Net(given.producers, block_time="2s", sets=[f"ordinary_units={100_000 * given.scale}"])
more = (700 if CONTROL else 3200) * given.scale
load = f"rate = {300 * given.scale}, accounts = 10_000, senders = 2_000, reads = 0, retry_when_full = false"
surge = f'[[surges]]\nat = "10s"\nfor = "60s"\nrate = {more}\n'
report = Bench(
    net, f'duration = "100s"\nload = {{ {load}, request_size = {10 * given.scale} }}\n{surge}'
).report()
say("p99 in ms, of those due in each 10 s:", *report["windows_p99_ms"])
say("final a second, in each 10 s:", *report["windows_final_per_s"])
said = f"admitted senders' p99 was {report['worst_window_p99_ms']} ms in the worst 10 s"
verdict(report["worst_window_p99_ms"] > 8000, said)
