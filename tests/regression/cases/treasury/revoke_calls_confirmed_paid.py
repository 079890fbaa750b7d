"""While nothing becomes final, `revoke` says that a withdrawal has been paid, which a fork could still undo.

With --control every producer stays up, so the payment is final.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, shop = Net(5), someone("shop")
treasury = net.treasury(sheet(crowd(2)))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 2, 2)
withdraw = ("treasury", "withdraw", treasury, shop, 7, "--id", "w")
proposal = net.json(*withdraw, key=ann)["proposal"]
if not CONTROL:
    net.kill(3, 4)
paid = net.json(*withdraw, "--wait", "confirmed", key=bob)["ended_height"]
said = net.run("treasury", "revoke", treasury, proposal, "--timeout", "5s", key=ann).stderr
is_final = net.get("/v1/status")["final_height"] >= paid
assert is_final == CONTROL and "nothing was sent" in said
verdict("has been paid" in said and not is_final, "a confirmed payment is called paid", "only a final one is")
