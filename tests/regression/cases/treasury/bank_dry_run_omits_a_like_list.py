"""`pay --bank --dry-run` does not say that the same list has been paid.

The treasurer has paid a refund by bank, and later, unsure of that, prepares the same file under another id.
She follows the manual: a dry run first, and then the payment. The dry run shows nothing amiss. The warning
"This pays AGAIN" comes only from the real command, which does not stop for it, so a sole officer has paid the
members in coins again when she reads it. With --control she pays without --bank, whose dry run warns her.

Promise: docs/tasks/treasurer.md, "Add `--dry-run` to check it first", and the warning of F2341.
Cause: crates/cli/src/commands/treasury/bank_payout.rs, report_dry_run, does not call slips::warning, as the
report_dry_run of list.rs does.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
refund: list[object] = [file("refund.csv", "member,amount\n1001,100\n1002,70\n"), "--rows", 2, "--total", 170]
if not CONTROL:
    refund += ["--bank", details, "--bank-rows", 1, *bank.payer]
coop.do("pay", *refund, "--id", "refund", *([] if CONTROL else ["--new", 1]))

trial = coop.run("pay", *refund, "--id", "refund-2027", "--dry-run")
if trial.returncode == 0 and "AGAIN" not in trial.stdout + trial.stderr:
    coop.run("pay", *refund, "--id", "refund-2027")
got = coop.coins(coop.account(1002))
verdict(got > 70, f"the dry run gave no warning, and a member who is due 70 has {got}", "the dry run warned")
