"""A list pays a leaver the refund of the joiner whom a pending proposal gives her id.

Ada has left. The registrar enters Zed under her id 1001, which only the board may do, so that becomes a
proposal. The clerk meanwhile proposes the month's refunds, in which 1001 is Zed. At its meeting the board
admits Zed, and then approves the list. Ada is paid, and no command has said a word. `bank export` asks who
is meant in the same case, and so does `pay` once Zed is admitted. With --control the clerk proposes the
list after that.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
adas = coop.account(1001)
(clerk, clerks), (registrar, registrars) = coop.net.officer(), coop.net.officer()
coop.do("appoint", clerks, "--clerk")
coop.do("appoint", registrars, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
coop.do("import", file("left.csv", "member,shares\n1001,remove\n"), "--changes", key=registrar)
joining = coop.do(
    "import", file("zed.csv", "member,shares,address\n1001,5,new\n"), "--changes", key=registrar
)
if CONTROL:
    coop.do("approve", joining["proposal"])

refunds = file("refunds.csv", "member,amount\n1001,50\n1002,20\n")
if coop.run("pay", refunds, "--id", "refund", "--rows", 2, "--total", 70, key=clerk).returncode:
    verdict(False, "the command asks who is meant")
coop.do("approve", joining["proposal"])
(listed,) = coop.do("proposals")["proposals"]
coop.run("approve", listed["proposal"])
verdict(
    coop.coins(adas), "the leaver was paid by an id that a pending proposal gave to a joiner", "Zed was paid"
)
