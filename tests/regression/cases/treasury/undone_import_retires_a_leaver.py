"""A leaver is shut out of her account by a mistaken import, although that is undone as the manual says.

Ada has left with coins in her account. A sheet gives Ben that account by mistake, and the treasurer imports
the right one with `--restore`. Ada's account is then retired as Ben's. She cannot cash out, and neither a
list nor a withdrawal can pay her. With --control the same mistake is made and undone by `move`.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.refunds import correct

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), bens = coop.join(1001), coop.account(1002)
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")

for address in [] if CONTROL else [adas, bens]:
    correct(coop.net, coop.at, {"1002": address})
refund = file("refund.csv", "member,amount\n1001,5\n")
tries = [
    coop.run("cash-out", 600, "--account", adas, key=ada),
    coop.run("pay", refund, "--id", "refund", "--rows", 1, "--total", 5),
    coop.run("withdraw", adas, 5, "--id", "refund-ada"),
]
verdict(any(it.returncode for it in tries), "an undone import has shut a leaver out", "she can be paid")
