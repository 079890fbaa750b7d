"""The audit passes books whose balances hide that the treasury was empty.

An officer withdraws all 10,000 coins, and pays them back later. In the books the two lines are swapped, and
the column `balance` is added up again. They now say that the treasury held 10,000 after the withdrawal and
20,000 after the deposit, and never less than 10,000. The audit holds a balance only against the line above,
and does not check the order of the lines, so it says that the books agree with the chain. --control changes
the same two balances but keeps the order.
"""

import csv

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop

coop = Coop(settings=["chain.archive=true"])
coop.do("withdraw", coop.net.address(), 10_000, "--id", "loan")
coop.net.json("transfer", coop.at, 10_000, "--id", "back")
rows = coop.table("books")
assert [it["balance"] for it in rows[2:4]] == ["0.000000", "10000.000000"]
rows[2]["balance"], rows[3]["balance"] = "10000.000000", "20000.000000"
if not CONTROL:
    rows[2], rows[3] = rows[3], rows[2]
say([(it["height"], it["kind"], it["amount"], it["balance"]) for it in rows])
with open(WORK / "books.csv", "w", newline="") as books:
    csv.writer(books, lineterminator="\n").writerows([rows[0].keys(), *(it.values() for it in rows)])
audit = coop.net.run("audit", "--genesis", coop.net.dir / "genesis.json", "--books", WORK / "books.csv")
verdict(audit.returncode == 0, "the audit passed balances that the treasury never had", "it found them")
