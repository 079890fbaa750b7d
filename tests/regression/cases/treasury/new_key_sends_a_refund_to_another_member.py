"""A member's cancelled cash-out is credited to another member, once she has been given a new key.

The first sheet has Ada's and Ben's addresses swapped. Ada hands in 300 coins, and the treasurer corrects the
sheet. Later Ada is moved to a new key, and the request is cancelled. Her coins go to Ben, who never had her
key. With --control she keeps her key, and gets them.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict
from harness.coop import COIN
from harness.net import Net
from harness.refunds import correct, refund

net = Net()
(key, adas), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", bens, 10), ("ben", adas, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
correct(net, treasury, {"ada": adas, "ben": bens})
if not CONTROL:
    net.json("treasury", "move", treasury, "ada", new)
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
present = adas if CONTROL else new
before = net.balance(present)
refund(net, treasury, reference)
to_ben = net.balance(bens) // COIN - 1000
say("Ben got", to_ben, "coins")
assert to_ben > 0 or net.balance(present) == before + 300 * COIN
verdict(to_ben > 0, "Ada's cancelled cash-out was credited to Ben", "it was credited to Ada")
