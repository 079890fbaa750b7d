"""Offered more than it can carry, by senders who retry and fail over, a network falls well below its peak.

First the load is raised step by step to find the peak, unless --peak gives it. Then a new network carries a
quarter of that, and for --seconds three times the peak. Halfway through, the next leader is killed for 20 s.
The rate must stay at 90% of the peak until the backlog has drained, waits must be as usual 10 s later, and
status, health and metrics must answer within 250 ms. The bench checks every balance.

The nodes share --cores, and the bench takes the others. Each core's worth of nodes writes up to 6 GB.
"""

import shutil
import time
from statistics import mean

from harness.bench import Bench, Monitor
from harness.case import CONTROL, say, verdict
from harness.cores import options, start_on, take_cores
from harness.net import Net

given = options(producers=7, cores=1, peak=0, step=2_000, seconds=120, request_size=50)
cores = take_cores(given.cores)
CALM = 30


def network() -> Net:
    sets, settings = ["ordinary_units=24000000"], ["chain.archive=false"]
    net = Net(given.producers, block_time="2s", sets=sets, settings=settings, start=False)
    start_on(net, cores)
    assert all(net.ready(i, 60) == "ready" for i in range(net.count))
    return net


def load(rate: int, seconds: int, surges: list[tuple[int, int, int]]) -> str:
    senders = f"accounts = 40_000, senders = 4_000, request_size = {given.request_size}, resend = true"
    text = f'duration = "{seconds}s"\nload = {{ rate = {rate}, {senders} }}\n'
    return text + "".join(
        f'[[surges]]\nat = "{at}s"\nfor = "{s}s"\nrate = {more}\n' for at, s, more in surges
    )


def find_peak() -> int:
    """The most that is final in 20 s, when the load is no longer raised once it is a step ahead."""
    net, peak = network(), 0
    for rate in range(given.step, 1 << 30, given.step):
        rates = Bench(net, load(rate, 30, [])).report()["windows_final_per_s"]
        peak = max(peak, round(mean(rates[1:3])))
        say(rate, "offered:", rates)
        if peak < rate - given.step // 2:
            break
    net.kill(*net.nodes)
    shutil.rmtree(net.dir)
    return peak


peak, net = given.peak or find_peak(), network()
base, more = peak // 4, 1 if CONTROL else 3 * peak - peak // 4
# At 90% of the peak, the backlog takes this long to drain.
drained = CALM + round(given.seconds * more / (0.9 * peak - base), -1)
bench = Bench(net, load(base, int(drained) + 40, [(CALM, given.seconds, more)]))
say(f"the peak is {peak}; the surge and its drain now take {drained + 40:.0f} s")
monitor = Monitor(net, range(net.count))
bench.sleep_until(CALM + given.seconds / 2)
height = net.get("/v1/status")["confirmed_height"]
leader = (net.get(f"/v1/blocks/{height}?at=confirmed")["producer"] + 1) % net.count
monitor.nodes = [i for i in range(net.count) if i != leader]
time.sleep(0.5)
net.kill(leader)
time.sleep(20)
start_on(net, cores, leader)
bench.sleep_until(drained)
say("the backlog has had its time; the bench now ends its load and checks every balance")
answers, report = monitor.end(), bench.report()

rates, waits = report["windows_final_per_s"], report["windows_p99_ms"]
say("final a second, in each 10 s:", *rates)
say("p99 in ms, of those due in each 10 s:", *waits)
say("p99 and longest answer in ms:", answers)
say({name: report[name] for name in ("longest_block_gap_ms", "refused_as_full")})
rate = mean(rates[CALM // 10 + 1 : (CALM + given.seconds) // 10 + 1])
# The backlog is gone within the last 10 s that had clearly more than the base load.
busy = max(at for at, it in enumerate(rates) if it > 1.25 * base or at == CALM // 10)
usual, later = max(waits[: CALM // 10 - 1]), waits[busy + 1 :]
draining = mean(rates[(CALM + given.seconds) // 10 + 1 : busy] or [peak])
misses = {
    "the rate": not CONTROL and rate < 0.9 * peak,
    "the rate of the drain": draining < 0.9 * peak,
    "the waits afterwards": not later or max(later) > 1.25 * usual,
    "status, health or metrics": any(longest > 250 for _, longest in answers.values()),
}
figures = f"{rate:.0f} of {peak} a second, {draining:.0f} in the drain, "
figures += f"and then a p99 of {max(later or [0])} ms against {usual}"
verdict(any(misses.values()), f"missed: {[it for it in misses if misses[it]]}; {figures}", figures)
