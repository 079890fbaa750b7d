"""A cash-out that is in doubt is refunded unasked to the wrong member, once that member gets a new key.

Ada's new key is given to Ben by a mistaken `move`, and she hands in 300 coins from it. The treasurer moves
Ben back. That retires her key, so her own row cannot get it. The request is now in doubt, and a cancel is
refused. Later Ben gets a new key. The fund looks only at his latest address, which nobody has left, so the
doubt is gone and the cancel gives Ada's coins to Ben. With --control Ben keeps his key.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict
from harness.coop import COIN
from harness.net import Net
from harness.refunds import refund

net = Net()
(_, old), (key, adas), (_, bens), (_, bens_new) = (net.user() for _ in range(4))
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "move", treasury, "ben", adas)
net.json("treasury", "cash-out", treasury, 300, key=key)
net.json("treasury", "move", treasury, "ben", bens, "--not-lost")
net.json("treasury", "move", treasury, "ada", adas)
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
if not CONTROL:
    net.json("treasury", "move", treasury, "ben", bens_new)
before = net.balance(adas)
refund(net, treasury, reference)
to_ada, to_ben = (
    (net.balance(adas) - before) // COIN,
    (net.balance(bens) + net.balance(bens_new)) // COIN - 2000,
)
say("Ada got", to_ada, "coins back, and Ben", to_ben)
assert to_ben > 0 or to_ada == 300
verdict(to_ben > 0, "Ada's cash-out, which had been in doubt, was credited to Ben", "it was credited to Ada")
