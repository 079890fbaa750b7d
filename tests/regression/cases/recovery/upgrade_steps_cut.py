"""The changelog's upgrade and then the manual's restore, with a power cut after each step.

Four operators run the release whose disk format the argument names, and every home, copy and backup lies on
the disk that is cut. After the upgrade all four lose their data. They restore one backup of this release,
and then, as if that were lost too, the copies that they made for the upgrade. With --control no power is cut.
"""

import os
import shutil
import sys

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, second_release, sh, third_release, until, verdict
from harness.disks import Disk
from harness.operators import Operators
from harness.runbook import restart

old = {"1": first_release, "2": second_release, "3": third_release}[sys.argv[1]]()
disk, payee, everyone = Disk("machine"), someone("payee"), range(4)
os.environ["XDG_STATE_HOME"] = str(disk.path / "state")
net = Operators(4, 0, "100ms", binary=old, start=False)
for i in everyone:
    shutil.move(net.home(i), disk.path / f"home{i}")
    net.home(i).symlink_to(disk.path / f"home{i}")
disk.sync()
hashes: dict[int, str] = {}


def cut() -> None:
    net.kill(*everyone)
    if not CONTROL:
        disk.cut()


def pay() -> None:
    height = net.json("transfer", payee, 5)["height"]
    hashes[height] = net.block(height)[1]["hash"]


def step(*words: object) -> None:
    if net.run(*words).returncode:
        verdict(True, f"`{words[0]}` fails after a power cut")
    cut()


def start_and_check(after: str) -> None:
    for i in everyone:
        if not net.alive(i):
            net.start(i)
    if not (all(map(net.whole, everyone)) and net.reach(net.height() + 2)):
        verdict(True, f"the chain does not go on after {after}: {net.states()}{net.log(0, 3)}")
    for i in everyone:
        until(lambda: all(net.block(it, i)[0] == 200 for it in hashes), 20)  # noqa: B023
        if {it: net.block(it, i)[1].get("hash") for it in hashes} != hashes:
            verdict(True, f"final blocks are lost after {after}")
    if net.balance(payee) != 5_000_000 * len(hashes):
        verdict(True, f"payments are lost after {after}")


def lose_and_restore(*places: object) -> None:
    for i in everyone:
        shutil.rmtree(net.home(i) / "data")
    disk.sync()
    step("restore", "--home", net.home(0), *places)
    restart(net, everyone)
    start_and_check("the restore")
    cut()
    start_and_check("the restore and a cut")
    cut()


net.up()
pay()
assert net.reach(150)
pay()
net.stop()
copies, before_upgrade = [disk.path / f"copy{i}" for i in everyone], dict(hashes)
for i in everyone:
    sh("cp", "-a", disk.path / f"home{i}", copies[i])
disk.sync()
cut()
net.binary = BINARY
start_and_check("the upgrade")
cut()
start_and_check("the upgrade and a cut")
pay()
step("backup", "--home", net.home(0), disk.path / "backup")
step("backup", "verify", disk.path / "backup")
lose_and_restore(disk.path / "backup")
hashes = before_upgrade
lose_and_restore("--partial", *copies)
verdict(False, "nothing was lost")
