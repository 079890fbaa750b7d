"""`restore` copies an index by account into a node that is no archive, and fails if that lacks room.

A chain has given up a segment, so the full backup of its archive holds the index. A producer that is no
archive loses its disk, and gets a new one with room for one and a half times what it had. `restore` first
copies the index, which this node would never open, and fills the disk. Every further try does the same, and
the node does not start meanwhile. With --control the backup is the producer's own, which has no index.
"""

import shutil

from harness.addresses import crowd, sheet
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.disks import move_to_small_disk
from harness.loopback import http
from harness.operators import Operators

net = Operators(1, 1, "50ms", settings=["chain.keep_blocks=16"], start=False)
net.set(0, "archive", "false")
net.set(1, "archive", "true")
net.up()
assert net.reach(70)
treasury = net.treasury(sheet(crowd(10_000)))["treasury"]
for i in range(6):
    net.json("treasury", "dividend", treasury, 100, "--id", f"q{i}")
assert net.reach(net.height() + 200, 1)
wait_for(lambda: http(f"{net.api(1)}/v1/accounts/{treasury}/history")[0] == 200)
net.stop()
for i in 0, 1:
    net.files(i, "whole-*")[0].unlink()
net.up()
net.forget_missing(0, 1)
net.json("backup", "--home", net.home(0 if CONTROL else 1), WORK / "backup")
net.stop()

room = net.disk_megabytes(0) * 3 // 2
shutil.rmtree(net.home(0) / "data")
move_to_small_disk(net.home(0), f"size={room}m")
tries = [net.run("restore", "--home", net.home(0), WORK / "backup") for _ in range(2)]
say(f"the disk has {room} MB, and the data has", [it.name for it in (net.home(0) / "data").iterdir()])
verdict(
    all("No space left" in it.stderr for it in tries),
    "an index that the producer has no use for fills its disk, and it cannot be restored",
    "the producer is restored",
)
