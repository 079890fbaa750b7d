"""Four producers of 0.5.0 each have a disk of their own. Three take this release, and approve rules 6. The
power of all is cut after each step, and again and again as the move happens. The fourth is upgraded last.

Every payment that was final must stay in its block, and the audit must pass. --control cuts no power.
"""

import random
import shutil
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fifth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.disks import Disk

net = Changing(4, binary=fifth_release(), start=False)
binaries, disks = [fifth_release()] * 4, [Disk(f"disk{i}", 300) for i in range(4)]
for i, disk in enumerate(disks):
    shutil.move(net.home(i), disk.path / "home")
    net.home(i).symlink_to(disk.path / "home")
    disk.sync()
net.up()
final: dict[int, str] = {}


def start(i: int) -> None:
    net.binary = binaries[i]
    net.start(i)
    net.binary = BINARY


def cut() -> None:
    if not CONTROL:
        net.kill(*filter(net.alive, range(4)))
        for disk in disks:
            disk.cut()
        for i in range(4):
            start(i)
    assert all(net.whole(i) for i in range(3)), [net.log(i, 3) for i in range(4)]


def pay() -> None:
    height = net.json("transfer", someone("shop"), 1, "--id", f"p{len(final)}")["height"]
    final[height] = net.block(height)[1]["hash"]


for i in range(3):
    pay()
    net.stop(i)
    binaries[i] = BINARY
    start(i)
    cut()
proposal = net.json("chain", "propose", "--rules", 6, key=net.home(0) / "key.json")["proposal"]
for i in (1, 2):
    cut()
    net.json("chain", "approve", proposal, "--wait", "none", key=net.home(i) / "key.json")
for _ in range(8):
    time.sleep(random.uniform(0, 0.4))
    cut()
    say("rules", net.chain().get("rules"), net.states())
wait_for(lambda: net.chain().get("rules") == 6 and not net.alive(3), 90, "the move")
binaries[3] = BINARY
start(3)
cut()
pay()
assert net.whole(3) and net.reach(max(final), 3)
lost = [(i, at) for i in range(4) for at in final if net.block(at, i)[1].get("hash") != final[at]]
audit = net.run("audit", "--genesis", net.genesis).returncode
verdict(lost or audit, f"the blocks {lost} differ, and the audit ends with {audit}", "nothing is lost")
