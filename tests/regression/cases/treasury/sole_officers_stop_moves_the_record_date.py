"""A dividend that a sole officer ends and pays again takes a new record date, and a leaver goes unpaid.

While the dividend runs, a member leaves. The officer cancels the payout, as for a lost key, and runs the same
command again. A board's dividend would keep its record date. With --control the payout is not cancelled.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop(members=3000, sets=["block_units=250", "max_live=10"])
net, leaver = coop.net, coop.account(1002)
dividend = ("dividend", 9_000, "--id", "dividend-2026")
payout = net.begin("running", *coop.words(*dividend))
coop.do("import", file("today.csv", "member,shares\n1002,remove\n"), "--changes")
if not CONTROL:
    net.json("cancel", payout)
coop.do(*dividend)
verdict(not coop.coins(leaver), "the member of the record date was not paid", "the record date stayed")
