"""A producer that comes back 200 blocks behind cannot vouch, so finality waits for its execution.

The manual says that finality does not wait for the slowest producer to execute: it vouches for up to 256
blocks that it has only logged, and the known issues name only a producer that is over 256 blocks behind.
But `Syncer::wants` (crates/replica/src/sync/fetch.rs) asks for further headers only while the linked ones
are under 64 blocks ahead of the last executed block. So a producer that was away (restarted, paused or cut
off) cannot link the chain, log it or vouch until it has run all but about 100 of the blocks that it missed.

Five producers have the fast profile's terms, and a long call keeps them busy. One is down. Another, whose
machine is slower, is stopped for 200 blocks and started again, and finality needs it.
--control has it away for 60 blocks.
"""

import signal
import threading
import time

from harness.case import CONTROL, broken, say, until, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import Account, call

AWAY, SLOW, PATIENCE_S = 60 if CONTROL else 200, 3, 10

net = Net(5, sets=["block_units=1000000"])
sender = Account(net)
contract = sender.deploy(module(SPIN))
sender.send(call(contract, "main", units=10**10, tip=1))
time.sleep(2)
net.stop(4, SLOW)


def status(i: int) -> tuple[int, int]:
    it = net.get("/v1/status", i)
    return it.get("height", -1), it.get("final_height", -1)


left = status(0)[0]
if not until(lambda: status(0)[0] >= left + AWAY, 110):
    broken("the majority made too few blocks")
over = threading.Event()


def run_a_quarter_of_the_time() -> None:
    while not over.wait(0.01):
        net.signal(signal.SIGSTOP, SLOW)
        time.sleep(0.03)
        net.signal(signal.SIGCONT, SLOW)


net.start(SLOW)
until(lambda: status(SLOW)[0] >= 0, 60)
threading.Thread(target=run_a_quarter_of_the_time, daemon=True).start()
began, (back, _), (own, _) = time.time(), status(0), status(SLOW)
say(f"it is back at block {own}, and the chain is at {back}")
farthest = 0
while status(0)[1] < back and time.time() < began + 60:
    (height, final), (own, _) = status(0), status(SLOW)
    farthest = max(farthest, height - own)
    say(f"confirmed {height}, final {final}; the slow producer has run {own}")
    time.sleep(2)
waited, (own, _) = time.time() - began, status(SLOW)
over.set()
if farthest > 256:
    broken("it fell over 256 blocks behind, which is a known issue")
verdict(
    waited > PATIENCE_S,
    f"nothing became final for {waited:.0f} s after the producer was back, never over "
    f"{farthest} blocks behind",
    f"finality returned after {waited:.0f} s, when the producer had run block {own} of {back}",
)
