"""The last `approve` of a recovery, run again during a tally, says it failed, though the money has moved.

The ballots are locked, so the recovery's second call waits, and the command times out. The rerun sees that
the ballots have not paid, overlooks its own waiting call, and sends another. The first pays, and the second
fails with "the officers have approved no recovery that is unpaid". With --control the rerun comes after the
tally.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.net import Net, ballot
from harness.signing import Account, transfer

net = Net(block_time="500ms")
made = net.treasury(sheet(crowd(60_000)))
treasury = made["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
net.json(*ballot(treasury, "close", "agm"))
(first, _), (second, _) = net.board(treasury, 2, 2)
Account(net).do(transfer(made["ballots"], 50 * 10**6))
proposal = net.json("treasury", "recover", treasury, key=first)["proposal"]
tally = net.begin("running", *ballot(treasury, "tally", "agm"), key=first)
assert (
    "is unknown" in net.run("treasury", "approve", treasury, proposal, "--timeout", "2s", key=second).stderr
)
if CONTROL:
    net.ended(tally)
again = net.run("treasury", "approve", treasury, proposal, key=second)
assert net.balance(treasury) == 1050 * 10**6
verdict(again.returncode, "the recovery was made, and its rerun says that it failed", "the rerun says done")
