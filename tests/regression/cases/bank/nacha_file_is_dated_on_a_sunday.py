"""A NACHA file gets a Sunday as its effective date, with no warning, and cannot be given another.

That field must be a banking day, and some banks refuse the whole file otherwise. The payout is final by then,
so the treasurer must reject the file and take a new payout through the board. The default, the day of the
proposal, does the same at any weekend. With --control the day is a Wednesday.

Promise: docs/tasks/bank-payouts.md, `--date` is "the day on which the bank pays". Cause:
crates/treasury/src/bank/format.rs, Instruction::checker, and the command's check of `--date`, know no
weekends.
"""

import os
from datetime import date, datetime, timedelta

from harness.banks import AmericanBank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank, today = Coop(members=2), AmericanBank(), date.today()
day = today + timedelta(days=(9 if CONTROL else 13) - today.weekday())
details = file("details.csv", f"{bank.headings}\n1001,Ada Obi,{bank.cells(bank.account(1))}\n")
options = ("--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1, "--date", day)
done = coop.run("dividend", 900, "--id", "d27", *options)
if done.returncode or any(it in done.stderr for it in ("Sunday", "weekend", "banking day", "business day")):
    assert not CONTROL
    verdict(False, "", "the treasurer was told")
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
written = datetime.strptime(next((WORK / "files").iterdir()).read_text().splitlines()[1][69:75], "%y%m%d")
verdict(written.weekday() > 4, f"the file is to be paid on a {written:%A}", "its date is a weekday")
