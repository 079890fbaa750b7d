"""The rerun of a timed-out `treasury withdraw` says "NOT done yet" of a withdrawal that has been paid.

Two of three officers must agree. Ann's `withdraw` times out, but lands. Bob approves it, and the shop is
paid. Ann's rerun exits 0 with `"decision": "pending"`, and tells the others to approve a proposal that is
gone. It also removes her note. `proposals` lists nothing, as after a lapse, so the officers start again
and pay twice. --control gives --id, with which the rerun reports the payment.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net

net, shop = Net(block_time="2s"), someone("shop")
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 3, 2)[:2]
words = ("treasury", "withdraw", treasury, shop, 100, *["--id", "rent"] * CONTROL)
assert "is unknown" in net.run(*words, "--timeout", "200ms", key=ann).stderr
wait_for(lambda: net.json("treasury", "proposals", treasury)["proposals"])
proposal = net.json("treasury", "proposals", treasury)["proposals"][0]["proposal"]
net.json("treasury", "approve", treasury, proposal, key=bob)
say("the shop has", net.balance(shop) / 1e6)
if denies := "NOT done yet" in net.run(*words, key=ann).stdout:
    net.json("treasury", "approve", treasury, net.json(*words, key=ann)["proposal"], key=bob)
say("the shop has", net.balance(shop) / 1e6)
verdict(denies, "the rerun called a paid withdrawal not done", "the rerun reported the payment")
