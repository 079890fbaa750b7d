"""A pain.002 is not held to its own figures, so members are credited whom the bank has paid, or are left
unpaid.

A dividend's file has two batches: three payments by SEPA, and one to Turkey. Two banks answer it.

The first treats each batch as an order of its own. It pays the SEPA batch, and rejects the other with a
report that says RJCT, one payment, 300.00, and names only the second batch. `bank return --report` credits
all four payments.

The second says that three payments are rejected, and gives the details of only one. The command credits that
one and says nothing of the other two, whose members get neither money nor coins.

With --control each report names all of its rejected payments.

Promise: docs/tasks/bank-payouts.md, the command refuses a report "that leaves an outcome unclear". Cause:
crates/treasury/src/bank/report/pain002.rs, read, turns a group's RJCT into Returned::File and drops its
OrgnlNbOfTxs, its OrgnlCtrlSum and its batches, so Returns::find cannot compare them with the file.
Part::check takes any one named payment as bearing out PART, and NbOfTxsPerSts is never read.
"""

import os

from harness.banks import Bank
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank = Coop(members=4), Bank()
accounts = {member: bank.account(member) for member in (1001, 1002, 1003)} | {
    1004: "TR330006100519786457841326"
}
rows = "".join(f"{member},Ada Obi,{iban}\n" for member, iban in accounts.items())
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 4, *bank.payer)
wrong = []


def credited(id: str, group: str, batch: str, named: slice, *counts: object) -> float | None:
    """What a report with these parts has credited, unless it is refused."""
    coop.do("dividend", 1200, "--id", id, *details, *counts)
    coop.do("bank files", "--id", id, "--out", WORK / id)
    letter, before = bank.read(next((WORK / id).iterdir())), coop.coins(coop.at)
    payments = "".join(
        f"<TxInfAndSts><OrgnlEndToEndId>{it.reference}</OrgnlEndToEndId><TxSts>RJCT</TxSts></TxInfAndSts>"
        for it in letter.credits[named]
    )
    report = (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.10"><CstmrPmtStsRpt>'
        f"<OrgnlGrpInfAndSts><OrgnlMsgId>{letter.id}</OrgnlMsgId>{group}</OrgnlGrpInfAndSts>"
        f"<OrgnlPmtInfAndSts><OrgnlPmtInfId>{letter.id}{batch}{payments}</OrgnlPmtInfAndSts>"
        "</CstmrPmtStsRpt></Document>"
    )
    done = coop.run("bank return", "--of", id, "--report", file("status.xml", report), "--id", f"r-{id}")
    return None if done.returncode else before - coop.coins(coop.at)


figures = "<OrgnlNbOfTxs>1</OrgnlNbOfTxs><OrgnlCtrlSum>300.00</OrgnlCtrlSum>"
second_batch = f"-2</OrgnlPmtInfId>{figures}<PmtInfSts>RJCT</PmtInfSts>"
got = credited("d1", f"{figures}<GrpSts>RJCT</GrpSts>", second_batch, slice(3, 3 + CONTROL), "--new", 4)
wrong += [f"the bank rejected 300, and {got} was credited"] * (got not in (None, 300))

rejected = "<NbOfTxsPerSts><DtldNbOfTxs>3</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>"
got = credited("d2", f"<GrpSts>PART</GrpSts>{rejected}", "</OrgnlPmtInfId>", slice(3 if CONTROL else 1))
wrong += [f"the bank rejected 900, and {got} was credited"] * (got not in (None, 900))
say(wrong)
verdict(wrong, "; ".join(wrong), "each report was refused, or credited by its figures")
