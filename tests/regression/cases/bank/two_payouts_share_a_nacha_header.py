"""Two payouts that are proposed in one minute get NACHA files which a bank takes for one file, sent twice.

A cooperative's script proposes the dividend, and then the list of patronage refunds. Both files have the same
destination, origin, day, minute and file id modifier, which is always A for a payout's first file. Those five
fields are how NACHA identifies a file, so the bank refuses the second as a duplicate. The payout is final by
then, and its files are the same bytes every time. Their trace numbers are the same as well.

With --control one payout is split into two files, which get A and B.

Promise: docs/tasks/bank-payouts.md, "the files are then NACHA's". journal/bank-reports.md: "a bank tells
files apart by their day, minute and one of 36 characters". Cause: crates/treasury/src/nacha.rs,
Origin::write, takes the modifier and the trace numbers only from a file's place within its own payout.
"""

import os
import time

from harness.banks import AmericanBank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=2), AmericanBank()
rows = "".join(f"{member},Ada Obi,{bank.cells(bank.account(member))}\n" for member in (1001, 1002))
details = ("--bank", file("details.csv", f"{bank.headings}\n{rows}"), "--bank-rows", 2, *bank.payer)
time.sleep(left if (left := 60 - time.time() % 60) < 15 else 0)

coop.do("dividend", 900, "--id", "d27", *details, "--new", 2, *(("--file-rows", 1) if CONTROL else ()))
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
if not CONTROL:
    refunds = file("refunds.csv", "member,amount\n1001,12.50\n1002,40.00\n")
    coop.do("pay", refunds, "--id", "refunds", "--rows", 2, "--total", "52.50", *details)
    coop.do("bank files", "--id", "refunds", "--out", WORK / "files")

identities = [it.read_text()[3:34] for it in sorted((WORK / "files").iterdir())]
say(identities)
verdict(
    len(set(identities)) < len(identities),
    f"two different files are both {identities[0]!r} to the bank",
    "the bank can tell the files apart",
)
