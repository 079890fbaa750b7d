"""A report that refuses a second upload as a "Duplicate File" is credited, so everyone in the file is paid
twice.

The treasurer uploads a dividend's file twice by mistake. The bank pays the first copy, and answers the second
with a pain.002 whose status is RJCT. Like some real banks, it gives the reason as ISO's code NARR, "see the
narrative", with the words "Duplicate File". `bank return --report` shows no reason, and credits the whole
file in coins. With --control the bank gives the code DU01, and the report is refused.

Promise: docs/tasks/bank-payouts.md, "It refuses a report that calls a payment a duplicate, since the bank may
have paid the first copy, and one that leaves an outcome unclear". Cause:
crates/treasury/src/bank/report/pain002.rs, read, looks only at the codes in `Rsn`, and never at `AddtlInf`.
report.rs, means_duplicate, takes every code that it does not know, and a missing one, for proof that nothing
was paid.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=3), Bank()
accounts = {member: bank.account(member) for member in (1001, 1002, 1003)}
rows = "".join(f"{member},Ada Obi,{iban}\n" for member, iban in accounts.items())
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 3, *bank.payer)
coop.do("dividend", 900, "--id", "d27", *details, "--new", 3)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")
letter = bank.read(next((WORK / "files").iterdir()))
bank.pay(letter)

report = f"""<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.03"><CstmrPmtStsRpt>
<GrpHdr><MsgId>N1</MsgId><CreDtTm>2027-05-31T10:00:00</CreDtTm></GrpHdr>
<OrgnlGrpInfAndSts>
<OrgnlMsgId>{letter.id}</OrgnlMsgId><OrgnlMsgNmId>pain.001.001.09</OrgnlMsgNmId>
<OrgnlNbOfTxs>3</OrgnlNbOfTxs><OrgnlCtrlSum>900</OrgnlCtrlSum><GrpSts>RJCT</GrpSts>
<StsRsnInf><Rsn><Cd>{"DU01" if CONTROL else "NARR"}</Cd></Rsn><AddtlInf>Duplicate File</AddtlInf></StsRsnInf>
</OrgnlGrpInfAndSts></CstmrPmtStsRpt></Document>
"""
returns = ("bank return", "--of", "d27", "--report", file("status.xml", report), "--id", "r1")
coop.run(*returns, "--dry-run")
coop.run(*returns)
got = {it: coop.coins(coop.account(it)) + bank.balances[iban] / 100 for it, iban in accounts.items()}
say("each is due 300, and has", got)
verdict(max(got.values()) > 300, f"the bank's duplicate was credited: {got}", "everyone was paid once")
