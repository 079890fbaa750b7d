"""An index of 0.4.0 is set aside if the chain is restored before it has been converted.

An archive of 0.4.0 has given up a segment. Its chain's data is lost, and this release restores a backup. The
conversion waits until the chain is as long as the old index, finds another block there, and fails. Only a
converted index can go back to a saved state. With --control the node is upgraded before the loss.
"""

import shutil

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(1100) and amounts() == [5]
net.stop(0)
net.files(0, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(0)
assert net.reach(1990)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(2150) and amounts() == [5]
if CONTROL:
    net.upgrade()
    assert until(lambda: amounts() == [5], 30)
net.stop(0)
net.binary = BINARY
shutil.rmtree(net.home(0) / "data/chain")
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
is_whole = until(lambda: amounts() == [5], 20)
say(http(history), net.log(0, 4))
verdict(not is_whole, "the restore has ended the old index", "the history is kept")
