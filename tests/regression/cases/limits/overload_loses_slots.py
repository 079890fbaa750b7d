"""Producers that lack a quarter of the processor time which their load needs lose a quarter to half of the
slots.

Seven producers share 2 cores, and use about four fifths of them for --rate transactions a second. Then a
dividend lands, waiting calls are released, and --more are offered. No block runs in parts, each takes 2.5 to
4 s, there are twice as many rounds as blocks, and even senders who were admitted at once wait 15 s.

Promise: "leaders propose no more than a final quorum can run", and "With full blocks, an admitted sender
waits about three slots" (docs/internals/network.md).

Cause: `Capacity::observe` in crates/replica/src/chain/capacity.rs times only the run of a block's
transactions, lets that take 70% of a slot whether or not it ran in parts, and ignores blocks of under 1
million units. A late block runs in series with the votes and the next block's beginning, which do not count.
So a full block takes more than a slot, the next leader has no time to name parts (`part_due` in stream.rs),
and every block is full while there is a backlog. A leader that is a little slower than the majority loses its
round (`note_wait` in crates/consensus), so blocks are run in vain.

The control has only the calm load. --rate must be about 80% of what two cores carry. It needs 3 cores.
"""

import os
from collections import Counter
from pathlib import Path
from statistics import mean

from harness.bench import Bench
from harness.case import CONTROL, broken, say, verdict
from harness.cores import options, pin, take_cores
from harness.crowding import LARGE, MIX, SETTINGS, confine
from harness.net import Net

given = options(rate=5_200, more=2_600, seconds=80)
WATCHED_S = 40
if len(os.sched_getaffinity(0)) < 3:
    broken("it needs 3 cores")
net = Net(7, block_time="2s", sets=LARGE, settings=SETTINGS)
people = (
    "accounts = 500_000, senders = 50_000, holders = 100_000, claims = 0.2, reads = 50, request_size = 10"
)
scenario = f"""duration = "{given.seconds}s"
load = {{ rate = {given.rate}, {people}, {MIX} }}
computations = {{ count = 20, heap_bytes = 2_000_000, pages_per_step = 32 }}
"""
if not CONTROL:
    scenario += f"""payout = {{ at = "4s", rush = 2_000 }}
waiting = {{ calls = 20_000, at = "2s", over = "4s", release = "landing+2s" }}
surges = [{{ at = "landing", for = "{given.seconds - 24}s", rate = {given.more} }}]"""
bench = Bench(net, scenario)
pin(net, take_cores(2))
confine(bench.process.pid, sorted(os.sched_getaffinity(0)))


def counts() -> Counter[str]:
    """The mean of the producers' metrics, and of their threads' milliseconds on a core."""
    total: Counter[str] = Counter()
    for i, node in net.nodes.items():
        total.update(net.metrics(i))
        for thread in Path(f"/proc/{node.pid}/task").iterdir():
            try:
                name, ns = (
                    (thread / "comm").read_text().strip(),
                    (thread / "schedstat").read_text().split()[0],
                )
            except OSError:
                continue
            total.update({f"thread {name}": int(ns) // 10**6})
    return Counter({name: it / net.count for name, it in total.items()})


def jobs(grown: Counter[str], name: str, figure: str = "count") -> float:
    return grown[f'job_seconds_{figure}{{job="{name}"}}']


before, made = counts(), []
for second in range(20, given.seconds + 1, 20):
    bench.sleep_until(second)
    now = counts()
    grown, before = now - before, now
    made.append(blocks := grown["confirmed_height"])
    threads = [(name[7:], round(ms / 20)) for name, ms in grown.most_common() if name.startswith("thread ")]
    say(
        f"{second} s: {blocks:.1f} blocks in 10 slots and {grown['round']:.0f} rounds, "
        f"{jobs(grown, 'write_block'):.1f} logged,",
        f"{jobs(grown, 'execute'):.1f} run, {grown['streamed_blocks_total']:.1f} in parts;",
        *(f"{it} {jobs(grown, it, 'sum') / max(blocks, 1):.2f} s," for it in ("begin", "part", "execute")),
        f"capacity {now['capacity_units'] / 1e6:.1f} million, {now['waiting_calls']:.0f} calls wait;",
        "ms of a core a second:",
        *(f"{name} {ms}" for name, ms in threads[:8]),
    )
report = bench.report()
rates, waits = report["windows_final_per_s"], report["windows_p99_ms"]
say("final a second, in each 10 s:", *rates)
say("p99 in ms, of those due in each 10 s:", *waits)
say({it: report[it] for it in ("refused_as_full", "admitted", "payout", "waiting")})
filled = mean(made[-WATCHED_S // 20 :]) / 10
last = slice((given.seconds - WATCHED_S) // 10, given.seconds // 10)
figures = f"in the last {WATCHED_S} s {filled:.0%} of the slots had a block, "
figures += (
    f"{mean(rates[last]):.0f} a second were final, and the worst p99 was {max(waits[last]) / 1000:.1f} s"
)
verdict(filled < 0.88 and max(waits[last]) > 10_000, figures)
