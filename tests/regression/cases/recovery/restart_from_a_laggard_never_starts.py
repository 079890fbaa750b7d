"""A chain that is restarted from a lagging producer's card makes no block, and the next restart loses final
ones.

A slow producer logs blocks ahead of its execution, and its soft lock certifies the latest. `latest_held`
(crates/replica/src/restart/card.rs) runs them in memory and names that block on the card, so it becomes the
base. But the node has not committed those blocks, and `join` gives it a new record of votes, so no
certificate of them is left. `best_held` (chain/commit.rs) commits only up to a certificate, and `confirmed`
(sync/serve.rs) serves only what is committed. So every node stands at the last block that the slow one had
run, and none ever has the base. The manual's remedy is to make new cards. Those name the old block, and the
final blocks after it are dropped, though the producer has them all on its disk. Step 1 does not prevent it:
the final heights agree at once, while the producer is still running its blocks in memory and shows no
progress. Only a longer wait does.

docs/tasks/recovery.md promises that the chain goes on from the base, that "blocks are final again within
seconds", and that only blocks after the base are lost.

One of five producers gets a twenty-fifth of its time until it is 60 blocks behind. Then the power fails, and
the other four lose their disks. The operators take the manual's steps 1 to 4. With --control it is 5 behind.
With --upgraded the laggard has run 0.6.0, which logged no certificates, and this release makes the restart.
"""

import shutil
import signal
import sys
import threading
import time

from harness.case import BINARY, CONTROL, broken, say, sixth_release, until, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.runbook import assemble, card, gather, join
from harness.signing import Account, call

SLOW, BEHIND = 4, 5 if CONTROL else 60

first = sixth_release() if "--upgraded" in sys.argv else BINARY
net = Net(5, sets=["block_units=10000000", "ordinary_units=24000000"], binary=first)
sender = Account(net)
sender.send(call(sender.deploy(module(SPIN)), "main", units=10**10, tip=1))


def height(i: int) -> int:
    return int(net.get("/v1/status", i).get("height", -1))


def starve() -> None:
    while not over.wait(0.004):
        net.signal(signal.SIGSTOP, SLOW)
        time.sleep(0.1)
        net.signal(signal.SIGCONT, SLOW)


def restart() -> int:
    if not gather(net, range(5)):
        broken("the final heights do not agree")
    net.stop()
    made = assemble(net, [card(net, i) for i in range(5)], "--may-lose-blocks")
    for i in range(5):
        join(net, i, made["hash"])
    for i in range(5):
        net.start(i)
    return int(made["height"])


over = threading.Event()
(starver := threading.Thread(target=starve, daemon=True)).start()
if not until(lambda: 0 <= height(SLOW) <= height(0) - BEHIND, 80, 0.5):
    broken(f"it is at block {height(SLOW)} of {height(0)}")
say(f"it has run block {height(SLOW)}, and {net.height()} is final")
over.set()
starver.join()
net.kill(*range(5))
net.binary = BINARY
for i in range(4):
    shutil.rmtree(net.home(i) / "data")

base = restart()
if not (goes_on := until(lambda: net.height() > base, 30)):
    say("the nodes stand at", [height(i) for i in range(5)])
    say("a second restart goes on from", restart())
verdict(not goes_on, f"the chain makes no block after {base}", f"the chain goes on from {base}")
