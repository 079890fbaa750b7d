"""`treasury approve --dry-run` sends a call, if its proposal is a recovery that is not finished.

During a tally the last `approve` of a recovery times out. A dry run of it then signs and sends a second
call to the ballots, pays its fee, and waits for the tally. --control has the dry run before the approval.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.net import Net, ballot
from harness.signing import Account, transfer

net = Net(block_time="1s")
made = net.treasury(sheet(crowd(60_000)))
treasury = made["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
net.json(*ballot(treasury, "close", "agm"))
(ann, ann_at), (bob, _) = net.board(treasury, 2, 2)
Account(net).do(transfer(made["ballots"], 50 * 10**6))
proposal = net.json("treasury", "recover", treasury, key=ann)["proposal"]
net.begin("running", *ballot(treasury, "tally", "agm"), key=bob)
if not CONTROL:
    net.attempt("treasury", "approve", treasury, proposal, "--timeout", "3s", key=bob)
before = net.balance(ann_at)
net.run("treasury", "approve", treasury, proposal, "--dry-run", key=ann)
verdict(net.balance(ann_at) != before, "the dry run sent a call and paid its fee", "it sent nothing")
