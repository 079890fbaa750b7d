"""An index of 0.4.0 whose last payments a restore has lost must list those of the chain, and no others.

As in restore_before_conversion_ends_an_index, but both branches have a payment soon after the backup. So no
state that the node saves later will do, and the index must go back to the restored one. With --control the
node is upgraded before the loss.
"""

import shutil

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return sorted(int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", []))


assert net.reach(70)
early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(1100) and amounts() == [5]
net.stop(0)
net.files(0, "whole-*")[(early - 1) // 64].unlink()
net.up()
net.forget_missing(0)
net.json("transfer", someone("ann"), 6)
net.json("backup", "--home", net.home(0), WORK / "backup")
lost = net.json("transfer", someone("ann"), 7)["height"]
# That release saves its index every 1,024 blocks.
saved = (lost // 1024 + 1) * 1024
assert net.reach(saved + 100) and amounts() == [5, 6, 7]
if CONTROL:
    net.upgrade()
    assert until(lambda: amounts() == [5, 6, 7], 30)
net.stop(0)
net.binary = BINARY
shutil.rmtree(net.home(0) / "data/chain")
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
net.json("transfer", someone("ann"), 8, "--id", "after")
assert net.reach(saved + 10)
is_right = until(lambda: amounts() == [5, 6, 8], 20)
say(amounts(), net.log(0, 4))
verdict(not is_right, "the history is not the chain's", "the history is the chain's")
