"""A member who has left cashes out during a payout. The coins go at once, but the statement shows no request,
by id or by address. With --control the member has not left.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=20_000, block_time="500ms")
net = coop.net
key, account = coop.join(1002)
net.json("transfer", account, 100)
coop.do("bank offer", "--currency", "EUR")
if not CONTROL:
    coop.do("import", file("today.csv", "member,shares\n1002,remove\n"), "--changes")
net.begin("running", *coop.words("dividend", 900, "--id", "dividend-2026"))
request = net.begin("waiting", *coop.words("cash-out", 100, "--account", account), key=key)
listed = [coop.do("statement", who).get("cash_outs_in_line") for who in (1002, account)]
assert net.status(request) == "waiting"
say("the account holds", coop.coins(account), "; by id and by address the statement lists", listed)
verdict(not all(listed), "a waiting cash-out is not in the statement", "it is listed")
