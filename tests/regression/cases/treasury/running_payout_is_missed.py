"""A payout that `treasury approve` began is invisible to the commands once the register changes.

Ann proposes a dividend of 900 of the fund's 1,000, and Bob approves it. While it runs, a member is moved, as
the manual allows. Ann runs her command again, which should follow Bob's call. It sends a second payout
instead, whose fee is held, and a dry run of a grant of 600 passes though 100 will be left. --control leaves
out the move.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(block_time="1s")
treasury = net.treasury(sheet(crowd(60_000)))["treasury"]
(ann, ann_at), (bob, _), (cat, _) = net.board(treasury, 3, 2)
dividend = ("treasury", "dividend", treasury, 900, "--id", "Q1")
proposal = net.json(*dividend, key=ann)["proposal"]
payout = net.begin("running", "treasury", "approve", treasury, proposal, key=bob)
for key in () if CONTROL else (ann, cat):
    net.json("treasury", "move", treasury, "m1", someone("new"), "--despite-payout", key=key)

passes = net.run("treasury", "grant", treasury, "0.01", "--id", "g", "--dry-run", key=cat).returncode == 0
before = net.balance(ann_at)
net.run(*dividend, "--wait", "none", key=ann)
net.reach(net.height() + 2)
spares = net.get(f"/v1/accounts/{ann_at}/calls")["calls"]
assert net.status(payout) == "running"
say("Ann has", len(spares), "calls in line, which hold", (before - net.balance(ann_at)) / 1e6, "coins")
wrong = f"the rerun sent a second payout: {bool(spares)}; the dry run passed what must fail: {passes}"
verdict(spares or passes, wrong, "the rerun followed the payout, and the dry run counted it")
