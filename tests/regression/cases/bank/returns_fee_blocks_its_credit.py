"""A bank's fee for a return is taken for its reversal, and no documented step can credit the member.

A payment of 300 comes back for a closed account. The bank books its fee of 3 as an entry of its own, with the
return's details and a proprietary code, which camt.053 allows in place of ISO's. The command holds the return
back as reversed. The treasurer asks the bank and names the payment by hand, which is refused too, since the
statement has been kept. No later statement will show it back again, so the member stays unpaid. With
--control the fee has ISO's code CHRG.

Promise: K8, `bank return` credits each returned payment once, and docs/tasks/bank-payouts.md, the step for
what is held back. Cause: crates/treasury/src/bank/reconcile.rs, times, counts a debit that has `RtrInf` as a
whole reversal "whatever its amount", and `Evidence::require_unpaid` has no way past a kept report. ac286bb7
caused it: 0.6.0 credits this return.
"""

import os
from dataclasses import replace
from decimal import Decimal

from harness.banks import Bank, booking, statement
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", 900, "--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
[payment] = bank.read(next((WORK / "files").iterdir())).credits

iso = "<Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>CHRG</SubFmlyCd></Fmly></Domn>"
code = iso if CONTROL else "<Prtry><Cd>NCHG+808</Cd></Prtry>"
fee = booking(replace(payment, amount=Decimal("3.00")), "DBIT", "AC04")
fee = fee.replace("<NtryDtls>", f"<BkTxCd>{code}</BkTxCd><NtryDtls>")
report = file("statement.xml", statement(booking(payment, "DBIT") + booking(payment, "CRDT", "AC04") + fee))
if coop.run("bank return", "--of", "d27", "--report", report, "--id", "r1").returncode:
    coop.run("bank return", "--of", "d27", payment.reference, "--rows", 1, "--total", 300, "--id", "r2")
got = coop.coins(coop.account(1001))
verdict(got != 300, f"300 came back, and both steps leave the member with {got}", "the member was credited")
