"""A dividend that was cancelled under 0.1.0 keeps its first approval after the upgrade, so one officer of a
2-of-3 board pays it.

Ann proposes it with `treasury dividend`. Bob gives the last approval with `contract call … approve`, and
cancels the running payout. After the upgrade Cat alone runs `treasury dividend`, and every member is paid.
With --control the upgrade comes first, and Cat's approval is the first of two.
"""

import json

from harness.addresses import crowd, sheet
from harness.case import CONTROL, broken, capture, first_release, verdict
from harness.net import Net

net = Net(binary=first_release())
treasury = net.treasury(sheet(crowd(20_000)))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
if CONTROL:
    net.upgrade()
dividend = ("treasury", "dividend", treasury, 500, "--id", "Q1")
proposal = capture(r'"proposal": "(\w{64})"', json.dumps(net.json(*dividend, key=ann)))
approval = (
    "contract",
    "call",
    treasury,
    "approve",
    json.dumps({"proposal": proposal}),
    "--max-units",
    200_000,
)
payout = net.begin("running", *approval, key=bob)
net.run("cancel", payout, key=bob)
if net.ended(payout)["status"] != "failed":
    broken("the cancel came too late")
if not CONTROL:
    net.upgrade()
before = net.balance(treasury)
net.run("treasury", "proposals", treasury)
net.run(*dividend, key=cat)
paid = before - net.balance(treasury)
verdict(
    paid > 0,
    f"one approval after the cancel paid the cancelled dividend: {paid} base units left the treasury",
    "the cancelled dividend needs two new approvals",
)
