"""A price that nobody can pay is accepted without a question, and payments stop until another change.

The producers set a price at which one unit costs more than all the chain's money. With --control they double
the price.
"""

from harness.case import CONTROL, verdict
from harness.changing import Changing

net = Changing(1)
shop = net.payee("shop")
net.change("--set", f"unit_price={2 if CONTROL else 2 * net.balance(net.owner)}")
net.run("transfer", shop, 5, "--id", "bread", "--timeout", "20s")
verdict(net.balance(shop) == 1, "the price was accepted, and the richest key cannot pay it", "payments go on")
