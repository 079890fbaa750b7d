"""An index of 0.3.0 is set aside if a restore loses its last blocks before it has been converted.

An archive of 0.3.0 lacks a segment. Its chain's data is lost, and this release restores a backup. The index
must then list the payments of the restored chain, and no others: a dividend from before the backup, none from
after it, and a new one. With --control the node is upgraded before the loss.
"""

import shutil

from harness.addresses import sheet, someone
from harness.case import BINARY, CONTROL, WORK, say, third_release, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=third_release())
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(200)
treasury = net.treasury(sheet([("ann", someone("ann"), 1)]))["treasury"]
net.json("treasury", "dividend", treasury, 5, "--id", "kept")
assert net.reach(1100) and until(lambda: amounts() == [5], 30), http(history)
net.stop(0)
net.files(0, "whole-*")[1].unlink()
shutil.copytree(net.home(0) / "data", WORK / "backup", ignore=shutil.ignore_patterns("accounts"))
net.up()
assert net.reach(net.height() + 10)
lost = net.json("treasury", "dividend", treasury, 6, "--id", "lost")["ended_height"]
# That release saves its index every 1,024 blocks.
saved = (lost // 1024 + 1) * 1024
assert net.reach(saved + 100) and amounts() == [5, 6]
if CONTROL:
    net.upgrade()
    assert until(lambda: amounts() == [5, 6], 30)
net.stop(0)
net.binary = BINARY
shutil.rmtree(net.home(0) / "data/chain")
net.restore(0, "--partial", WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
net.json("transfer", someone("ann"), 7)
assert net.reach(saved + 10)
is_right = until(lambda: amounts() == [5, 7], 20)
say(str(http(history))[:300], net.log(0, 4))
verdict(not is_right, "the history is not the chain's", "the history is the chain's")
