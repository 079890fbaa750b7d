"""Ada has left with coins in her account. The treasurer moves Ben to that account by mistake, which draws no
warning, and moves him back as the manual says. Ada's account is then retired as Ben's. She cannot cash out,
and neither a list nor the withdrawal that its refusal advises can pay her. With --control the mistaken
address is nobody's.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), bens = coop.join(1001), coop.account(1002)
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")

coop.run("move", 1002, someone("nobody") if CONTROL else adas)
coop.do("move", 1002, bens, "--not-lost")

refund = file("refund.csv", "member,amount\n1001,5\n")
tries = [
    coop.run("cash-out", 600, "--account", adas, key=ada),
    coop.run("pay", refund, "--id", "refund", "--rows", 1, "--total", 5),
    coop.run("withdraw", adas, 5, "--id", "refund-ada"),
]
verdict(any(it.returncode for it in tries), "an undone move has shut a leaver out", "the leaver can be paid")
