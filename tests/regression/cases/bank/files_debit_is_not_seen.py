"""A statement shows a whole file as paid, under its own id, and its members are credited all the same.

Banks book a file as one debit. This one gives it one set of details, with the file's message id and batch id,
and either no `Btch` or the end-to-end id NOTPROVIDED. The treasurer gives that statement to `bank return
--report`. Later a colleague takes the refusal of a second upload for a rejection, and gives the file to
`--rejected`, which the statement should stop. All its members are paid twice. Given the statement again, the
command does not say so. With --control the debit has only a `Btch`, and the command refuses.

Promise: docs/tasks/bank-payouts.md, "The command still refuses what the kept reports show as paid", and it
says "if a later report shows as paid what has been credited". Cause:
crates/treasury/src/bank/report/camt054.rs, end_entry, takes details for a batch's only with a count and an
empty id. `place` (reconcile.rs) then makes the debit `Unnamed`, which is neither kept nor counted.
"""

import os

from harness.banks import Bank, statement
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=4), Bank()
accounts = {member: bank.account(member) for member in range(1001, 1005)}
rows = "".join(f"{member},Ada Obi,{iban}\n" for member, iban in accounts.items())
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 4, *bank.payer)
coop.do("dividend", 1200, "--id", "d27", *details, "--file-rows", 2, "--new", 4)
coop.do("bank files", "--id", "d27", "--out", WORK / "files")

told = []
for number, path in enumerate(sorted((WORK / "files").iterdir())):
    bank.pay(letter := bank.read(path))
    ids = f"<MsgId>{letter.id}</MsgId><PmtInfId>{letter.id}</PmtInfId>"
    batch = f"<Btch>{ids}<NbOfTxs>2</NbOfTxs></Btch>"
    forms = [
        f"<TxDtls><Refs>{ids}</Refs></TxDtls>",
        f"{batch}<TxDtls><Refs>{ids}<EndToEndId>NOTPROVIDED</EndToEndId></Refs></TxDtls>",
    ]
    debit = (
        '<Ntry><Amt Ccy="EUR">600.00</Amt><CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>'
        f"<NtryDtls>{batch if CONTROL else forms[number]}</NtryDtls></Ntry>"
    )
    report = ("bank return", "--of", "d27", "--report", file("statement.xml", statement(debit)), "--id", "s")
    coop.run(*report)
    coop.run("bank return", "--of", "d27", "--rejected", path, "--id", f"r{number}")
    told.append("TWICE" in coop.run(*report).stderr)

got = {it: coop.coins(coop.account(it)) + bank.balances[iban] / 100 for it, iban in accounts.items()}
say("each is due 300, and has", got, "and the command said TWICE:", told)
verdict(
    max(got.values()) > 300,
    f"files that a statement shows as paid were credited: {got}",
    "all were paid once",
)
