"""`import --restore` cannot undo the likeliest mistake, where members have accounts.

The treasurer imports the day's sheet without --changes, which removes everyone else. The manual says to
import the right sheet with --restore. That is refused until each row has its member's address. The refusal
names only the first, and `statement`, which is said to show it, has none for a leaver. With --control the
sheet has the addresses.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

coop = Coop(members=50)
accounts = {it["member"]: it["address"] for it in coop.table("dividend", 1, "--dry-run")}
if CONTROL:
    file("members.csv", "member,address,shares\n" + "".join(f"{id},{at},10\n" for id, at in accounts.items()))
mistake = coop.do("import", file("today.csv", "member,shares\n1001,25\n"), "--yes")
undo = coop.run(
    "import",
    WORK / "members.csv",
    "--undo",
    mistake["revision"],
    "--members",
    50,
    "--total-shares",
    500,
    "--yes",
)
said = undo.stderr + coop.run("statement", 1050).stdout
say("the register has", coop.do("show")["members"], "of 50 members")
verdict(
    accounts["1050"] not in said,
    "the import cannot be undone, and neither command gives the addresses that it asks for",
    "the import is undone, or the addresses can be had",
)
