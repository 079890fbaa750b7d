"""A third of the producers stay away for 20,000 blocks of 50 ms, while the load goes on.

Nothing becomes final meanwhile. The others' memory must stay level, finality must return with them, and the
bench must then find every transaction ended and every balance right.
"""

import time

from harness.bench import Bench
from harness.case import CONTROL, say, until, verdict
from harness.cores import demand_one_chain, options
from harness.net import Net

given = options(producers=6, blocks=20_000, rate=500)
net = Net(given.producers, block_time="50ms", settings=["chain.archive=false"])
away = [] if CONTROL else list(range(given.producers * 2 // 3, given.producers))
stay = [i for i in range(net.count) if i not in away]
seconds = given.blocks // 20 * 11 // 10
load = f"load = {{ rate = {given.rate}, accounts = 40_000, senders = 4_000, resend = true }}"
bench = Bench(net, f'duration = "{seconds + 60}s"\npatience = "20m"\n{load}', stay)
bench.sleep_until(10)
net.kill(*away)
first, sizes = net.height(), []


def confirmed() -> int:
    return int(until(lambda: net.get("/v1/status").get("confirmed_height"), 30))


def confirm(height: int) -> None:
    assert until(lambda: confirmed() >= height, seconds, 1), net.states()


for tenth in range(1, 11):
    confirm(first + given.blocks * tenth // 10)
    sizes.append(max(map(net.megabytes, stay)))
    say(f"{confirmed() - first} blocks, of which {net.height() - first} are final, in {sizes[-1]} MB")
last, back = confirmed(), time.time()
for i in away:
    net.start(i)
is_final = net.reach(last, 0, 900)
say(f"final again after {time.time() - back:.0f} s, in {max(map(net.megabytes, stay))} MB")
report = bench.report()
say({name: report[name] for name in ("final_per_s", "longest_block_gap_ms", "violations")})
demand_one_chain(net)
# A block that is not final takes about 320 bytes, and the caches fill in the first half.
is_level = sizes[-1] <= 1.2 * sizes[4]
verdict(not is_final or not is_level, "finality stayed away, or memory grew", "every balance is right")
