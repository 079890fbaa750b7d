"""While nothing becomes final, `revoke` says that a long-final payment "is not final yet".

A withdrawal is paid and final. Later two of five producers go down. `revoke` waits for the latest confirmed
block, and not for the payment's, so it hangs until its time-out and then tells the officer that only a
confirmed block has paid. With --control every producer stays up.
"""

import time

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, shop = Net(5), someone("shop")
treasury = net.treasury(sheet(crowd(2)))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 2, 2)
withdraw = ("treasury", "withdraw", treasury, shop, 7, "--id", "w")
proposal = net.json(*withdraw, key=ann)["proposal"]
paid = net.json(*withdraw, key=bob)["ended_height"]
assert net.reach(paid + 10)
if not CONTROL:
    net.kill(3, 4)
time.sleep(3)
say("paid in block", paid, "and the final height is", net.height())
said = net.run("treasury", "revoke", treasury, proposal, "--timeout", "5s", key=ann).stderr
assert "nothing was sent" in said
verdict("not final yet" in said, "a final payment is called not final", "it is called paid")
