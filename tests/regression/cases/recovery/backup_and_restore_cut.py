"""A backup and a restore by the steps of docs/tasks/backups.md, with a power cut after each step.

The earlier restore was a copy by hand, which a cut undid in part unless the operator ran `sync`. Here the
backup and the restored home each lie on a disk of their own. With --control no power is cut.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.disks import Disk
from harness.operators import Operators
from harness.runbook import restart

net, payee = Operators(4, 0, "50ms", settings=["chain.keep_blocks=16"]), someone("payee")
volume, disk = Disk("backups"), Disk("new")
disk.prove()


def step(cut: Disk, *words: object) -> None:
    if net.run(*words).returncode:
        verdict(True, f"`{words[0]}` fails after a power cut")
    if not CONTROL:
        cut.cut()


first = net.json("transfer", payee, 5)["height"]
assert net.reach(330)
net.json("transfer", payee, 7)
step(volume, "backup", "--home", net.home(0), volume.path)
step(volume, "backup", "verify", volume.path)
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
home = disk.path / "home"
shutil.move(net.home(0), home)
net.home(0).symlink_to(home)
disk.sync()
step(disk, "restore", "--home", home, volume.path)


restart(net, range(4))
assert net.ready(0, 60) == "ready"
if not CONTROL:
    net.kill(0, 1, 2, 3)
    disk.cut()
    net.up()
is_whole = all(net.whole(i) for i in range(4))
net.kill(0)
is_given = until(lambda: net.block(first, 1)[0] == 200, 20)
say(net.states(), "the payee has", balance := net.get(f"/v1/accounts/{payee}", 1).get("balance"))
verdict(not (is_whole and is_given and balance == "12000000"), "final blocks are lost", "nothing was lost")
