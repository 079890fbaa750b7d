"""One empty producer of four begins the chain again alone, because it counts a majority of the genesis.

A chain begins with one producer, and grows to four. All disks are lost. As the manual allows, one producer is
restored from a new backup, and all are started with `--trust-disk`. The founder's operator is 15 s quicker
than the others. That node should wait for a majority. It goes on from block 0, makes other blocks final, and
proves that a paid account is empty. When the others come, the nodes stop with status 78. With --control all
four are in the genesis.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.runbook import restart

net, ann = Changing(4, 0) if CONTROL else Changing(1, 3), someone("ann")
for i in range(net.producers, 4):
    assert net.change("--add", net.home(i) / "card.json")
net.producers = 4
assert all(net.whole(i) for i in range(4))
net.json("transfer", ann, 5)
net.json("backup", "--home", net.home(1), WORK / "backup")
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
    net.set_seeds(i, 0, 1, 2, 3)
net.restore(1, WORK / "backup")

net.start(0, trust_disk=True)
alone = net.ready(0, 15)
say("alone, the founder is", alone, net.log(0, 3))
if alone.startswith("ready"):
    net.run("balance", ann, "--genesis", net.genesis)
restart(net, range(4))
together = [net.ready(i, 20) for i in (1, 0)]
say("with the others:", net.states(), net.log(1))
verdict(
    alone.startswith("ready") or together != ["ready"] * 2 or not net.balance(ann),
    "one producer of four made another chain final",
    "the founder waited, and the restored chain goes on",
)
