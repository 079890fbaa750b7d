"""A stop counts although its signer has cancelled it.

Two of three officers must stop a payout. Ann sends her stop, and cancels it. Then she sends it again, and
cancels by its nonce a copy that no node has seen. Neither may complete Bob's.
With --control she cancels nothing.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop(members=20_000, block_time="200ms", sets=["block_units=250", "max_live=10"])
net = coop.net
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
proposal = coop.do("dividend", 9_000, "--id", "2026", key=ann)["proposal"]
payout = net.begin("running", *coop.words("approve", proposal), key=bob)
stop = ("contract", "stop", coop.at)

first = net.json(*stop, key=ann)
if not CONTROL and net.run("cancel", first["id"], key=ann).returncode != 0:
    verdict(True, "the stop that was cancelled still counts")
second = net.json(*stop, key=bob)
if CONTROL:
    verdict(not second["stopped"], "two stops were not enough", "two stops end it")
if not second["stopped"]:
    net.json("cancel", "--nonce", 2**50, key=bob)
    net.json(*stop, key=ann)
verdict(net.status(payout) == "failed", "the stop that was cancelled still counts", "neither counts")
