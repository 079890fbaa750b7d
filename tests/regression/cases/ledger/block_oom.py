"""Short calls worth under 2 coins make one block take gigabytes. Every producer dies, and dies again at each
restart.

Effort bounds a block's time, and nothing bounds the state that it makes. A write to a key that lies under 500
full branches copies 500 KB of them, and a kept snapshot keeps each copy alive. So a first run of 2,000 units
leaves 4 MB, and a block of the default genesis runs several hundred of those before anything can be written
to disk.

Four producers have the default genesis and settings, and 1 GiB of memory each, as in the project's siege
test. --one runs a lone producer with 2 GiB. --control sends the same calls, which do the same but keep no
snapshot.
"""

import sys
import time
from collections.abc import Callable

from harness.case import CONTROL, say, verdict
from harness.greedy import deep_writer
from harness.net import Net
from harness.signing import Account, call

PRODUCERS, CAP = (1, 2 << 30) if "--one" in sys.argv else (4, 1 << 30)
CODE = deep_writer(not CONTROL)

net = Net(PRODUCERS, block_time="2s", start=False)
everyone = range(PRODUCERS)


def start() -> None:
    for i in everyone:
        if i not in net.nodes or not net.alive(i):
            net.start(i, "prlimit", f"--data={CAP}", "--core=0")


def watch(seconds: float, done: Callable[[], object] = lambda: False) -> int:
    deadline, peak = time.time() + seconds, 0
    while time.time() < deadline and any(map(net.alive, everyone)) and not done():
        peak = max(peak, *(net.megabytes(i) for i in everyone))
        time.sleep(0.1)
    return peak


start()
assert all(net.ready(i) == "ready" for i in everyone), net.states()
stranger = Account(net, 2_000_000)
contract = stranger.deploy(CODE)
built = stranger.do(call(contract, "build", units=100_000))
say(f"a stranger with 2 coins has filled their storage: {built['status']}, {built['units']} units")
before, ids = net.height(), stranger.send(*[call(contract, "write") for _ in range(900)])
peak = watch(40, lambda: net.get(f"/v1/transactions/{ids[-1]}").get("final"))
say(f"900 calls sent at height {before}. Peak {peak} MB.", net.states())
deaths = 0
while deaths < 3 and sum(map(net.alive, everyone)) <= PRODUCERS // 2:
    say([line for i in everyone for line in net.whole_log(i).splitlines() if "alloc" in line][:1])
    deaths += 1
    if deaths < 3:
        start()
        say(f"restarted. Peak {watch(30)} MB.", net.states())
verdict(
    deaths == 3,
    "the producers ran out of memory, and did so again after each of two restarts",
    f"the chain goes on, after {deaths} rounds of deaths",
)
