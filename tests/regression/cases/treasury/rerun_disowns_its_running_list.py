"""A sole officer pays a list with --latest-holders, and the command ends while the payout runs. A member's
shares change. The same command again does not follow the payout: it takes that for another list, fails, and
says to use a new id. With --control the register does not change.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

MEMBERS = 30_000
coop = Coop(MEMBERS)
for row in ("1001,remove,", "1001,5,new"):
    coop.do("import", file("today.csv", f"member,shares,address\n{row}\n"), "--changes")

refunds = file("refunds.csv", "member,amount\n" + "".join(f"{1001 + i},0.01\n" for i in range(MEMBERS)))
words = ("pay", refunds, "--id", "refund", "--rows", MEMBERS, "--total", 300, "--latest-holders")
coop.net.begin("running", *coop.words(*words))
if not CONTROL:
    coop.do("move-shares", 1002, 1003, 1, "--id", "form-1")
again = coop.run(*words)
verdict("use a new id" in again.stderr, "a rerun disowns its running list", "a rerun follows its list")
