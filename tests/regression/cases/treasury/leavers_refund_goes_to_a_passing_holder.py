"""A leaver's cancelled cash-out is credited to a member who had her account only by an undone import.

Ada has left with 600 coins in her account. A sheet gives Ben that account by mistake, and she hands the coins
in. The treasurer imports the right sheet with `--restore`, and cancels the request. Ben gets her coins. With
--control the same mistake is made and undone by `move`.
"""

from harness.case import CONTROL, capture, verdict
from harness.coop import Coop, file
from harness.refunds import correct, refund

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(ada, adas), bens = coop.join(1001), coop.account(1002)
coop.do("import", file("today.csv", "member,shares\n1001,remove\n"), "--changes")


correct(coop.net, coop.at, {"1002": bens if CONTROL else adas})
coop.do("cash-out", 600, "--account", adas, key=ada)
correct(coop.net, coop.at, {"1002": bens})
reference = capture(r"([0-9A-F]{8}-1)\b", coop.run("bank list").stdout)
refund(coop.net, coop.at, reference)
assert coop.coins(bens) > 600 or coop.coins(adas) == 600
verdict(coop.coins(bens) > 600, "Ada's cancelled cash-out was credited to Ben", "it was credited to Ada")
