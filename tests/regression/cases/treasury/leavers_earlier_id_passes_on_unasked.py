"""A list pays a leaver by her earlier id, which a pending proposal gives to a joiner.

Ada's id 1001 was corrected to 2001, and later she left. The registrar enters Zed as 1001, which becomes a
proposal. A list of refunds in which 1001 is Zed then pays Ada without a word, although the manual says that
such an id is refused. With --control Ada's id is never corrected.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, head = Coop(2), "member,shares,address\n"
adas, last_id = coop.account(1001), 1001 if CONTROL else 2001
registrar, registrars = coop.net.officer()
coop.do("appoint", registrars, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
if not CONTROL:
    coop.do("rename", 1001, 2001)
coop.do("import", file("left.csv", head + f"{last_id},remove,\n"), "--changes", "--yes")
joining = coop.do("import", file("zed.csv", head + "1001,5,new\n"), "--changes", key=registrar)
assert joining["decision"] == "pending"

coop.run("pay", file("refunds.csv", "member,amount\n1001,50\n"), "--id", "refund", "--rows", 1, "--total", 50)
verdict(coop.coins(adas), "the leaver was paid by an earlier id that is passing on", "the command asks")
