"""A producer that was restored as docs/internals/storage.md says calls new blocks final on top of files that
nobody has synced.

The backup is copied to HOME/data with `cp`, and the node is started. It syncs only the files that it appends
to, so its checkpoint and its older blocks are still only in the page cache. A payment becomes final, and the
power fails within half a minute of the copy. --control runs `sync` after the copy, which the documents do not
ask for. --move moves the stopped home with `mv` instead (docs/tasks/operator.md), which leaves no other copy
of the chain. --late has slower blocks, and cuts 20 s after
the copy.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, sh, until, verdict
from harness.disks import Disk
from harness.loopback import http
from harness.net import Net

count = 1
late = "--late" in sys.argv
net, payee = Net(count, block_time="500ms" if late else "100ms"), someone("payee")
disks = [Disk(f"disk{i}") for i in range(count)]
disks[0].prove()
net.json("transfer", payee, 1)
until(lambda: net.height() >= 70, 120)
for i in range(count):
    net.nodes[i].terminate()
for i, disk in enumerate(disks):
    net.nodes[i].wait()
    if "--move" in sys.argv:
        sh("mv", net.home(i), disk.path / "home")
    else:
        net.json("backup", "--home", net.home(i), WORK / f"backup{i}")
        (disk.path / "home").mkdir()
        sh(
            "cp",
            *(net.home(i) / it for it in ("key.json", "genesis.json", "settings.toml")),
            disk.path / "home",
        )
        disk.sync()
        sh("cp", "-r", WORK / f"backup{i}", disk.path / "home/data")
    if CONTROL:
        disk.sync()
copied = time.time()


def start(trust_disk: bool = False) -> list[str]:
    for i, disk in enumerate(disks):
        net.start(i, trust_disk=trust_disk, home=disk.path / "home")
    return [net.ready(i, 15 if i == 0 else 3) for i in range(count)]


say("restored:", start(trust_disk=True))
paid = net.json("transfer", payee, 100)
height, block = paid["ended_height"], net.get(f"/v1/blocks/{paid['ended_height']}")["hash"]
say(f"a payment is {paid['status']} in block {height}, final: {paid['final']}")
time.sleep(20 * late)
for i in range(count):
    net.kill(i)
for disk in disks:
    disk.cut()
say(
    f"power cut {time.time() - copied:.1f} s after the copy; empty files:",
    [it.name for it in sorted((disks[0].path / "home/data/chain").iterdir()) if not it.stat().st_size],
)


def is_whole() -> bool:
    time.sleep(3)
    seen = (
        net.get(f"/v1/accounts/{payee}"),
        net.get(f"/v1/blocks/{height}"),
        http(net.api(0) + "/v1/blocks/1", timeout=12)[1],
    )
    say(
        "the node:",
        net.state(0),
        "| the payee:",
        seen[0],
        f"| block {height}:",
        seen[1].get("hash", seen[1]),
        "| block 1:",
        seen[2].get("hash", seen[2]),
        net.log(0, 6),
    )
    return bool(
        seen[0].get("balance") == str(101 * 10**6) and seen[1].get("hash") == block and "hash" in seen[2]
    )


say("started again:", start())
if not (whole := is_whole()):
    for i in range(count):
        net.kill(i)
    say("started with --trust-disk:", start(trust_disk=True))
    is_whole()
verdict(not whole, "the power cut has lost final blocks", "nothing was lost")
