"""A return that is plainly this payout's is left out as being "of other payouts or payments", and its member
is unpaid.

Each report has one ordinary return, and more that lack an end-to-end id but name this payout in another way:

- A statement has a return with NOTPROVIDED for its id, as from abroad. Its remittance text has the reference,
  which the payout's own file put there.
- A statement books two returns as one entry, whose batch has the file's id. Their details are in a camt.054.
- A pain.002 answers this very file, and rejects a payment without its end-to-end id, which the schema allows.

Each time `bank return --report` credits the first, exits with 0, and notes that the others are of other
payouts, with "" or "NOTPROVIDED" for their names. With --control every return has its end-to-end id.

Promise: docs/tasks/bank-payouts.md, the command leaves out "the returns of other payouts", and refuses a
report "that leaves an outcome unclear". Cause: crates/treasury/src/bank/report.rs, Report::narrow, takes
whatever is no reference of this payout for another's. The readers drop RmtInf/Ustrd, Btch/PmtInfId, and the
OrgnlMsgId above a rejected payment.
"""

import os
from collections.abc import Callable

from harness.banks import Bank, Credit, Letter
from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop, bank, wrong = Coop(members=3), Bank(), []
rows = "".join(f"{member},Ada Obi,{bank.account(member)}\n" for member in (1001, 1002, 1003))
details = ("--bank", file("details.csv", "member,name,iban\n" + rows), "--bank-rows", 3, *bank.payer)


def entry(amount: int, inside: str) -> str:
    code = "<Domn><Cd>PMNT</Cd><Fmly><Cd>ICDT</Cd><SubFmlyCd>RRTN</SubFmlyCd></Fmly></Domn>"
    return (
        f'<Ntry><Amt Ccy="EUR">{amount}.00</Amt><CdtDbtInd>CRDT</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>'
        f"<BkTxCd>{code}</BkTxCd><NtryDtls>{inside}</NtryDtls></Ntry>"
    )


def returned(it: Credit, has_id: bool = True) -> str:
    id = f"<Refs><EndToEndId>{it.reference if has_id else 'NOTPROVIDED'}</EndToEndId></Refs>"
    rest = f"<RmtInf><Ustrd>dividend {it.reference}</Ustrd></RmtInf><RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>"
    return entry(300, f"<TxDtls>{id}{rest}</TxDtls>")


def statement(entries: str) -> str:
    namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"
    return f'<Document xmlns="{namespace}"><BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>'


def in_the_text(letter: Letter) -> str:
    return statement("".join(returned(it, CONTROL or at == 0) for at, it in enumerate(letter.credits)))


def as_a_batch(letter: Letter) -> str:
    batch = entry(600, f"<Btch><PmtInfId>{letter.id}</PmtInfId><NbOfTxs>2</NbOfTxs></Btch>")
    return statement(
        "".join(map(returned, letter.credits)) if CONTROL else returned(letter.credits[0]) + batch
    )


def under_the_file(letter: Letter) -> str:
    id = "" if CONTROL else f"<OrgnlEndToEndId>{letter.credits[2].reference}</OrgnlEndToEndId>"
    return bank.report(letter, letter.credits).replace(id, "")


writers: list[Callable[[Letter], str]] = [in_the_text, as_a_batch, under_the_file]
for at, write in enumerate(writers):
    coop.do("dividend", 900, "--id", id := f"d{at}", *details, *(() if at else ("--new", 3)))
    coop.do("bank files", "--id", id, "--out", WORK / id)
    report, before = write(bank.read(next((WORK / id).iterdir()))), coop.coins(coop.at)
    done = coop.run("bank return", "--of", id, "--report", file("report.xml", report), "--id", f"r{at}")
    credited = before - coop.coins(coop.at)
    if done.returncode == 0 and credited != 900 and "of other payouts" in done.stderr:
        wrong.append(f"{write.__name__}: {credited} of 900 credited")
verdict(wrong, f"the rest was called another payout's: {'; '.join(wrong)}", "no return was disowned")
