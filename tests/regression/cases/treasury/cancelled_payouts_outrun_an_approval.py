"""A withdrawal's last approval runs out of units after 63 cancels of running payouts.

treasury.md says that so many leave a recorded approval standing, and the withdrawal is still listed. But the
last approval reads them all, prepays a fixed 2,000 units, is sent, and fails. With --control there are ten.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(sets=["block_units=250", "max_live=10"], block_time="100ms")
treasury = net.treasury(sheet(crowd(6000)))["treasury"]
ann, bob = (it[0] for it in net.board(treasury, 2, 2))
rent = net.json("treasury", "withdraw", treasury, someone("shop"), 5, "--id", "rent", key=ann)["proposal"]
for count in range(10 if CONTROL else 63):
    dividend = ("treasury", "dividend", treasury, 100, "--id", f"q{count}")
    net.json(*dividend, key=ann)
    net.json("cancel", net.begin("running", *dividend, key=bob), key=bob)
approved = net.run("treasury", "approve", treasury, rent, key=bob)
verdict(approved.returncode, "the last approval was sent and failed", "the withdrawal is paid")
