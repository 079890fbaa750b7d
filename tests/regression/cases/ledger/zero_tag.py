"""Deploying one empty module of 61 bytes makes every node stop at the next long call, and again at each
restart.

A frozen call's pages are linked from rows, and a page that it has not written is a gap: the link of 32 zero
bytes. Skimmer::read looks that hash up in the packs' index, which knows only 40 bits of a hash, and takes a
lone candidate unhashed. The module was chosen (by a search of 6 minutes on 4 cores) so that its chunk's
hash begins with 40 zero bits. The chunk is the same on every chain. Once a checkpoint has written it, any
long call that first touches a gap in a later step gets the module for a page. That is a fault, so the node
stops. Code is never pruned.

Four producers have the default genesis and settings, but for short slots. The long call is the treasury's own
dividend. --control deploys a module that differs in its last byte.
"""

import subprocess
import time

from blake3 import blake3

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, spawn, verdict
from harness.greedy import zero_tag
from harness.net import Net
from harness.signing import Account, deploy

MODULE = zero_tag(not CONTROL)
say("the module's chunk has the hash", blake3(b"\0\0\0" + MODULE).hexdigest()[:20] + "…")

net = Net(4, block_time="200ms")
everyone = range(4)
made = net.treasury(sheet([(f"m{i}", someone(str(i)), 1 + i % 7) for i in range(3000)]))
first, second = (
    ["treasury", "dividend", made["treasury"], 100, "--id", name] for name in ("spring", "autumn")
)
assert net.run(*first, "--timeout", "30s").returncode == 0

stranger = Account(net, 100)
deployed = stranger.do(deploy(MODULE))
say(f"a stranger deploys the module: {deployed['status']}, for {deployed['fee']} base units")
while net.height() < (deployed["ended_height"] // 64 + 1) * 64 + 10:
    time.sleep(0.2)
say("a checkpoint has passed.", net.states())
spawn(*net.command(*second), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, stdin=subprocess.DEVNULL)


def stops() -> bool:
    deadline = time.time() + 12
    while time.time() < deadline and any(map(net.alive, everyone)):
        time.sleep(0.1)
    say(net.states(), net.log(0, 2))
    return sum(map(net.alive, everyone)) <= 2


say("a like long call is sent")
rounds = 0
while rounds < 4 and stops():
    rounds += 1
    if rounds < 4:
        say("all are restarted")
        for i in everyone:
            if not net.alive(i):
                net.start(i)
verdict(
    rounds == 4,
    "every producer stopped, and stopped again after each of three restarts",
    f"the chain goes on, after {rounds} rounds of stops",
)
