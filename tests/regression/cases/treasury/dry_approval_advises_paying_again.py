"""The dry run of an approval fails and advises a new id, although the approval itself succeeds.

Two of three officers have approved a dividend, and its payout runs. The third tries her approval with
--dry-run, which exits with an error and says "use a new id to pay again". Without that option the command
follows the payout and succeeds. With --control the payout has ended, and the dry run reports it.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(sets=["block_units=250", "max_live=10"])
treasury = net.treasury(sheet(crowd(1000)))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
proposal = net.json("treasury", "dividend", treasury, 100, "--id", "q1", key=ann)["proposal"]
approve = ("treasury", "approve", treasury, proposal)
payout = net.begin("running", *approve, key=bob)
if CONTROL:
    net.ended(payout)
tried = net.attempt(*approve, "--dry-run", key=cat)
say("the dry run exits with", tried.returncode, tried.stderr[-400:])
assert CONTROL or net.status(payout) == "running"
assert net.run(*approve, key=cat).returncode == 0
verdict(tried.returncode, "the dry run refused an approval that succeeds", "the dry run agrees")
