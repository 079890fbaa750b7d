"""After a payment that empties its account, a machine refuses the next, over one that it has shown itself.

A member with 20 coins pays 10 twice, gets more, and pays 10 again, all on one machine and without --id.
payments.md says that the command makes a new payment once that machine has printed the outcome. But the
second had a drawn name, whose note has replaced the first one's. So the third is refused, because "this
machine has not shown" the first. With --control the member begins with 30.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
net, (key, account) = coop.net, coop.join(1001)
pay = ("transfer", net.payee("shop"), 10, "--account", account)
net.json("transfer", account, 30 if CONTROL else 20)
for _ in range(2):
    net.json(*pay, key=key)
net.json("transfer", account, 50)
third = net.run(*pay, key=key)
verdict("has not shown" in third.stderr, "it denies having shown its own payment", "the third is paid")
