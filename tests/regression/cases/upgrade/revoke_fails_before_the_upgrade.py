"""The present `revoke` fails on a chain that still runs 0.2.0, though the present `approve` works there.

It calls a method that those contracts lack. With --control the chain is upgraded first. With --upgrade
it asks only that the upgrade then ends the approval.
"""

import sys

from harness.addresses import crowd, sheet, someone
from harness.case import BINARY, CONTROL, second_release, verdict
from harness.net import Net

net = Net(binary=second_release())
treasury = net.treasury(sheet(crowd(2)))["treasury"]
ann, _ = net.board(treasury, 2, 2)[0]
if CONTROL:
    net.upgrade()
proposal = net.json("treasury", "withdraw", treasury, someone("shop"), 7, "--id", "w", key=ann)["proposal"]
net.binary = BINARY
has_failed = net.run("treasury", "revoke", treasury, proposal, key=ann).returncode != 0
if "--upgrade" in sys.argv:
    if not CONTROL:
        net.upgrade()
    verdict(
        net.json("treasury", "proposals", treasury)["proposals"],
        "the approval outlives the upgrade",
        "it is gone",
    )
net.binary = BINARY if CONTROL else second_release()
stands = net.json("treasury", "proposals", treasury)["proposals"]
verdict(has_failed or stands, "the approval cannot be revoked", "it is revoked")
