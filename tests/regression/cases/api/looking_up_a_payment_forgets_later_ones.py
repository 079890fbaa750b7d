"""A machine that reports an earlier payment by its made-up name forgets that it has shown the later ones.

The office pays 10 twice without --id, and then runs the first again with the name that was printed for it,
which pays nothing. payments.md says that the plain command makes a new payment. But it is refused, because
"this machine has not shown" the second. With --control the second is the one that is run again.
"""

from harness.case import CONTROL, verdict
from harness.net import Net

net = Net()
pay = ("transfer", net.payee("payee"), 10)
names = [net.json(*pay)["name"] for _ in range(2)]
assert net.json(*pay, "--id", names[CONTROL])["sent_before"]
third = net.run(*pay)
verdict("has not shown" in third.stderr, "it denies having shown its own payment", "the third is paid")
