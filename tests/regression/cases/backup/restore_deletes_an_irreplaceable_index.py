"""A restore ends the histories of an archive that has given up old blocks.

Its index is all that is left of those blocks. The chain's own data is lost, and is restored from a backup,
which lacks the last payment. `restore` deletes the index, and the node would too, since its last blocks are
not the chain's any more. It must go back to the backup's block instead. With --wiped the index is lost
too, and must come from the backup. With --control no segment is lost.
"""

import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"


def amounts() -> list[int]:
    return [int(it["amount"]) // 10**6 for it in http(history)[1].get("entries", [])]


early = net.json("transfer", someone("ann"), 5)["height"]
assert net.reach(1100) and amounts() == [5]
net.stop(0)
if not CONTROL:
    net.files(0, "whole-*")[(early - 1) // 64].unlink()
net.up()
if not CONTROL:
    net.forget_missing(0)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("backup", "verify", WORK / "backup")
undone = net.json("transfer", someone("ann"), 6)["height"]
assert net.reach(undone + 140) and amounts() == [5, 6]
net.stop(0)
shutil.rmtree(net.home(0) / ("data" if "--wiped" in sys.argv else "data/chain"))
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
net.json("transfer", someone("ann"), 7)
is_whole = until(lambda: amounts() == [5, 7], 15)
say(str(http(history))[:300], net.log(0, 4))
verdict(not is_whole, "the restore has ended the histories", "they are those of the restored chain")
