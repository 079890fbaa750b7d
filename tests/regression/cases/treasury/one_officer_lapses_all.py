"""One officer lapses a payment that others proposed, by cancelling a waiting call of their own.

Ann proposes a withdrawal. While a dividend runs, Cat sends another and cancels it as it waits. With --control
Cat cancels nothing.
"""

import json

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(sets=["block_units=250", "max_live=10"])
treasury = net.treasury(sheet(crowd(1000)))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
proposal = net.json("treasury", "withdraw", treasury, someone("shop"), 5, "--id", "rent", key=ann)["proposal"]
dividend = ("treasury", "dividend", treasury, 100, "--id", "q1")
net.json(*dividend, key=ann)
payout = net.begin("running", *dividend, key=bob)
own = net.begin("waiting", "treasury", "withdraw", treasury, someone("cat"), 1, "--id", "own", key=cat)
if not CONTROL:
    net.json("cancel", own, key=cat)
assert net.ended(payout)["status"] == "succeeded"
is_listed = proposal in json.dumps(net.json("treasury", "proposals", treasury))
verdict(not is_listed, "one officer's cancel lapsed another's proposal", "the proposal stands")
