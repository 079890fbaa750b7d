"""A return that the bank has itself reversed in the same statement is credited, so its member is paid twice.

The month's camt.053 has three booked entries with one payment's reference: the debit, a credit that returns
it, and a debit with RvslInd that reverses that credit, since the return was booked in error. So the member
has the money. `bank return --report` credits it in coins too, and names nothing that it has left out. With
--control the return stands.

Promise: docs/tasks/bank-payouts.md, the command refuses a report "that leaves an outcome unclear". Cause:
crates/treasury/src/bank/report/camt054.rs, add_entry, passes over every debit, even one that is marked as a
reversal and has the reference of a return that it has just taken.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
coop.do("dividend", 900, "--id", "d27", "--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
[payment] = bank.read(next((WORK / "files").iterdir())).credits


def entry(side: str, mark: str = "", reason: str = "") -> str:
    return (
        f'<Ntry><Amt Ccy="EUR">300.00</Amt><CdtDbtInd>{side}</CdtDbtInd>{mark}<Sts><Cd>'
        f"BOOK</Cd></Sts><NtryDtls>"
        f"<TxDtls><Refs><EndToEndId>{payment.reference}</EndToEndId></Refs>{reason}</TxDtls></NtryDtls></Ntry>"
    )


entries = entry("DBIT") + entry("CRDT", reason="<RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>")
entries += "" if CONTROL else entry("DBIT", mark="<RvslInd>true</RvslInd>")
statement = (
    '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08">'
    f"<BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>"
)
coop.run("bank return", "--of", "d27", "--report", file("statement.xml", statement), "--id", "r1")
got = coop.coins(coop.account(1001)) + (0 if CONTROL else 300)
verdict(got != 300, f"the member is due 300, and has {got}", "the member was paid once")
