"""Short calls that only emit events make one block take gigabytes. Producers die, as in F40, whose fix counts
only storage.

An event with one byte of name and one of data counts 18 bytes against a call's 16 KiB, and takes over 100 in
memory. So a call of about 1,050 units leaves 100 KB in its receipt. Events take next to no time, so a leader
names every extension, and one block releases thousands of such calls from their line. Its receipts are then
copied several times.

Four producers have the default genesis and settings, and 1 GiB of memory each, as in the project's siege
test. --one runs a lone producer with 2 GiB. --control sends calls that use as many units in a loop, and emit
nothing.
"""

import sys
import time
from collections.abc import Callable

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

PRODUCERS, CAP = (1, 2 << 30) if "--one" in sys.argv else (4, 1 << 30)
CALLS = 15_000
EVENT = "(call $event (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1))"
CODE = module(f"""(memory 1) (data (i32.const 0) "e") (func (export "spin") (loop br 0))
  (func (export "emit") (local $i i32)
    (loop $again
      {"" if CONTROL else EVENT}
      (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1)))
        (i32.const {70_000 if CONTROL else 910})))))""")

net = Net(PRODUCERS, block_time="2s", start=False)
everyone = range(PRODUCERS)


def start() -> None:
    for i in everyone:
        if i not in net.nodes or not net.alive(i):
            net.start(i, "prlimit", f"--data={CAP}", "--core=0")


def waiting() -> object:
    return net.get(f"/v1/contracts/{contract}").get("waiting")


def watch(seconds: float, done: Callable[[], object] = lambda: False) -> int:
    deadline, peak = time.time() + seconds, 0
    while time.time() < deadline and sum(map(net.alive, everyone)) > PRODUCERS // 2 and not done():
        peak = max(peak, *(net.megabytes(i) for i in everyone))
        time.sleep(0.05)
    return peak


start()
assert all(net.ready(i) == "ready" for i in everyone), net.states()
stranger = Account(net, 20 * COIN)
contract = stranger.deploy(CODE)
lock = stranger.sign(call(contract, "spin", units=10**6))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
for _ in range(0, CALLS, 5000):
    stranger.send(*[call(contract, "emit", units=1100) for _ in range(5000)])
wait_for(lambda: waiting() == CALLS)
say(
    f"a stranger with 20 coins has {CALLS} calls waiting, and lifts the lock. A node has {net.megabytes()} MB"
)
stranger.send(cancel(lock[1]["nonce"]))
say(f"Peak {watch(60, lambda: waiting() == 0)} MB, and {watch(6)} MB afterwards.", net.states())
deaths = 0
while deaths < 3 and sum(map(net.alive, everyone)) <= PRODUCERS // 2:
    say([line for i in everyone for line in net.whole_log(i).splitlines() if "alloc" in line][:1])
    deaths += 1
    if deaths < 3:
        start()
        say(f"restarted. Peak {watch(30)} MB.", net.states())
verdict(deaths, f"most producers ran out of memory, {deaths} times in a row", "the chain goes on")
