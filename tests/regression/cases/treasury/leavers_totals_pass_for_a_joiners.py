"""The tax slips give a leaver's income under an id that is now a newcomer's.

A list pays Ann, who is 1001. She leaves, and Dan joins under her id. `totals` prints her 100 under 1001, so
the treasurer's records put it on Dan's slip. Bob is renamed meanwhile. The audit must pass the totals, before
and after a further rename, and refuse them if they call a present member a former holder or give two members
one id. With --control Dan gets an id of his own.

Promise: docs/reference/treasury.md, "`totals` prints each member's sums for their tax slips".
Cause: `totals` printed the id of each member's last row, and never asked the register who has it now.
"""

from harness.case import CONTROL, broken, verdict
from harness.coop import Coop, file

coop, dan = Coop(settings=["chain.archive=true"]), "1004" if CONTROL else "1001"
rows = file("list.csv", "member,amount\n1001,100\n1002,7\n1003,9\n")
coop.do("pay", rows, "--id", "spring", "--rows", 3, "--total", 116)
coop.do("import", file("leaves.csv", "member,shares\n1001,remove\n"), "--changes", "--leaving", 1)
coop.do("import", file("joins.csv", f"member,shares,address\n{dan},10,new\n"), "--changes")
coop.do("rename", 1002, 2002)
books, totals = file("books.csv", coop.run("books").stdout), coop.run("totals").stdout


def passes(totals: str) -> bool:
    files = ("--books", books, "--totals", file("totals.csv", totals))
    return coop.net.run("audit", "--genesis", coop.net.dir / "genesis.json", *files).returncode == 0


if any(it["member"] == dan for it in coop.table("totals")):
    verdict(True, "Dan's slip has Ann's income", "")
if not passes(totals):
    broken("the audit refuses the totals")
coop.do("rename", 2002, 3002)
if not passes(totals):
    broken("the audit refuses totals that were printed before a rename")
forged = [totals.replace("\n1003,", f"\n{it},") for it in ("1003 (former holder)", "2002")]
verdict(any(map(passes, forged)), "the audit passes wrong names", "each slip has its member's id")
