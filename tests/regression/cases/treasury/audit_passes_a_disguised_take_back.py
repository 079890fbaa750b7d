"""The audit passes books in which a `take-back` is disguised as a gift, and no tax seems to be owed.

The board takes back a member's 225 coins. In the books, that line gets another name, counterparty, date and
transaction, and -225 in the column `withheld`, which then sums to nothing. The audit says that the books
agree with the chain. With --control the same is done to a deposit's line, and the audit fails.
"""

import csv
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop

coop = Coop(settings=["chain.archive=true"])
coop.invite(1001, "--expires", "3s")
coop.do("dividend", 900, "--withhold", 25, "--id", "dividend-2026")
time.sleep(3)
coop.do("take-back", 1001)
rows = coop.table("books")
[line] = [it for it in rows if it["amount"] == ("10000.000000" if CONTROL else "225.000000")]
line.update(name="Gift", counterparty=someone("donor"), time="2020-01-01T00:00:00Z")
line.update(transaction="0" * 64, withheld="-225.000000")
with open(WORK / "books.csv", "w", newline="") as books:
    csv.writer(books, lineterminator="\n").writerows([rows[0].keys(), *(it.values() for it in rows)])
audit = coop.net.run("audit", "--genesis", coop.net.dir / "genesis.json", "--books", WORK / "books.csv")
verdict(audit.returncode == 0, "the audit passed falsified books", "the audit found the false line")
