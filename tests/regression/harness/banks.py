"""A bank that knows only the files that it is given. It pays each as often as it gets it."""

import re
from collections import Counter
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from xml.etree import ElementTree as ET

from harness.office import FaultError

ROUTING = "021000021"
OWN_IBAN = "DE89370400440532013000"


@dataclass(frozen=True)
class Credit:
    reference: str
    account: str
    amount: Decimal


@dataclass
class Letter:
    """A file, as the bank has read it."""

    id: str
    credits: list[Credit]


def require(is_sound: bool, what: str) -> None:
    if not is_sound:
        raise FaultError(f"the bank cannot take a file, because of {what}")


def reason(code: str, words: str = "") -> str:
    text = f"<AddtlInf>{words}</AddtlInf>" * bool(words)
    return f"<StsRsnInf><Rsn><Cd>{code}</Cd></Rsn>{text}</StsRsnInf>"


def booking(it: Credit, side: str, code: str = "") -> str:
    why = f"<RtrInf><Rsn><Cd>{code}</Cd></Rsn></RtrInf>" * bool(code)
    return (
        f'<Ntry><Amt Ccy="EUR">{it.amount}</Amt><CdtDbtInd>{side}</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts>'
        f"<NtryDtls><TxDtls><Refs><EndToEndId>{it.reference}</EndToEndId></Refs>{why}</TxDtls>"
        "</NtryDtls></Ntry>"
    )


def statement(entries: str) -> str:
    namespace = "urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"
    return f'<Document xmlns="{namespace}"><BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>'


class Bank:
    """It takes pain.001, and answers with pain.002."""

    payer: tuple[str, ...] = ("--payer", "Co-op", "--iban", OWN_IBAN)
    headings = "member,name,iban"

    def __init__(self) -> None:
        self.balances, self.closed = Counter[str](), set[str]()

    def account(self, serial: int) -> str:
        digits = 370400440000000000 + serial
        return f"DE{98 - (digits * 1_000_000 + 131_400) % 97:02}{digits}"

    def cells(self, account: str) -> str:
        return account

    def read(self, file: Path) -> Letter:
        def text(element: ET.Element, path: str) -> str:
            return element.findtext(".//" + "/".join("{*}" + it for it in path.split("/")), "")

        root = ET.fromstring(file.read_text())
        credits = [
            Credit(text(it, "EndToEndId"), text(it, "CdtrAcct/Id/IBAN"), Decimal(text(it, "InstdAmt")))
            for it in root.iterfind(".//{*}CdtTrfTxInf")
        ]
        stated = int(text(root, "GrpHdr/NbOfTxs")), Decimal(text(root, "GrpHdr/CtrlSum"))
        require(stated == (len(credits), sum(it.amount for it in credits)), "its totals")
        require(text(root, "DbtrAcct/Id/IBAN") == OWN_IBAN, "its payer")
        return Letter(text(root, "MsgId"), credits)

    def pay(self, letter: Letter) -> list[Credit]:
        """Gives the payments that come back."""
        for it in letter.credits:
            self.balances[it.account] += 0 if it.account in self.closed else int(it.amount * 100)
        return [it for it in letter.credits if it.account in self.closed]

    def report(self, letter: Letter, returned: list[Credit]) -> str:
        return self.answer(letter, returned, "RJCT", reason("AC04"))

    def answer(self, letter: Letter, named: list[Credit], status: str, why: str, counts: str = "") -> str:
        rows = "".join(
            f"<TxInfAndSts><OrgnlEndToEndId>{it.reference}</OrgnlEndToEndId><TxSts>{status}</TxSts>{why}"
            "</TxInfAndSts>"
            for it in named
        )
        batch = f"<OrgnlPmtInfAndSts><OrgnlPmtInfId>{letter.id}</OrgnlPmtInfId>{rows}</OrgnlPmtInfAndSts>"
        return self.status(letter, "PART", batch, counts)

    def rejection(self, letter: Letter) -> str | None:
        return self.status(letter, "RJCT", "", reason("FF01"))

    def odd_reports(self, letter: Letter, unpaid: list[Credit]) -> dict[str, str]:
        """Ways to tell of `unpaid` payments that a reader may not expect."""
        tally = (
            f"<NbOfTxsPerSts><DtldNbOfTxs>{len(unpaid)}</DtldNbOfTxs><DtldSts>RJCT</DtldSts></NbOfTxsPerSts>"
        )
        return {
            "cancellations": self.answer(letter, unpaid, "CANC", ""),
            "free text": self.answer(letter, unpaid, "RJCT", reason("NARR", "Konto erloschen")),
            "unlisted codes": self.answer(letter, unpaid, "RJCT", reason("ZZ47")),
            "missing ids": self.report(letter, unpaid).replace(unpaid[0].reference, "NOTPROVIDED"),
            "wrong counts": self.answer(letter, unpaid[1:], "RJCT", reason("AC04"), tally),
        }

    def false_alarms(self, letter: Letter, paid: Credit) -> dict[str, str]:
        """Reports that speak of a payment which its member has got, and keeps."""
        out, back = booking(paid, "DBIT"), booking(paid, "CRDT", "AC04")
        return {
            "second uploads": self.status(letter, "RJCT", "", reason("NARR", "Already received")),
            "second uploads without funds": self.status(letter, "RJCT", "", reason("AM04")),
            "second payments": self.answer(letter, [paid], "ACSC", "") + self.report(letter, [paid]),
            "recalls": statement(out + out + booking(paid, "CRDT", "FOCR")),
            "reversals": statement(out + back + out.replace("<Sts>", "<RvslInd>true</RvslInd><Sts>")),
        }

    def status(self, letter: Letter, code: str, batch: str, more: str = "") -> str:
        return (
            '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.002.001.10"><CstmrPmtStsRpt>'
            f"<OrgnlGrpInfAndSts><OrgnlMsgId>{letter.id}</OrgnlMsgId><GrpSts>{code}</GrpSts>{more}"
            f"</OrgnlGrpInfAndSts>{batch}</CstmrPmtStsRpt></Document>"
        )


class AmericanBank(Bank):
    """It takes NACHA's files, and tells of a rejected one by telephone."""

    payer = ("--payer", "Co-op", "--routing", ROUTING, "--company-id", "1234567890", "--currency", "USD")
    headings = "member,name,account,routing,type"

    def account(self, serial: int) -> str:
        return f"{serial:09}"

    def cells(self, account: str) -> str:
        return f"{account},{ROUTING},checking"

    def read(self, file: Path) -> Letter:
        lines = file.read_text().splitlines()
        require(all(len(it) == 94 for it in lines) and len(lines) % 10 == 0, "its lines")
        require(bool(re.fullmatch("156+89+", "".join(it[0] for it in lines))), "the order of its lines")
        entries, control = [it for it in lines if it[0] == "6"], next(it for it in lines if it[0] == "9")
        require(all(it[1:12] == f"22{ROUTING}" for it in entries), "a kind of account, or its bank")
        stated = [int(control[start:end]) for start, end in ((13, 21), (21, 31), (43, 55))]
        sums = [sum(int(it[start:end]) for it in entries) for start, end in ((3, 11), (29, 39))]
        require(stated == [len(entries), *sums], "its totals")
        credits = [Credit(it[39:54].strip(), it[12:29].strip(), Decimal(it[29:39]) / 100) for it in entries]
        return Letter(lines[1][20:40].strip(), credits)

    def report(self, letter: Letter, returned: list[Credit]) -> str:
        return self.returns(letter, returned, "R02")

    def odd_reports(self, letter: Letter, unpaid: list[Credit]) -> dict[str, str]:
        return {
            "unlisted codes": self.returns(letter, unpaid, "R99"),
            "missing ids": self.report(letter, unpaid).replace(unpaid[0].reference, " " * 15),
        }

    def false_alarms(self, letter: Letter, paid: Credit) -> dict[str, str]:
        return {
            "second uploads": self.returns(letter, [paid], "R24"),
            "second payments": self.returns(letter, [paid], "R23"),
            "recalls": self.returns(letter, [paid], "R06"),
            "reversals": self.report(letter, [paid]) + self.returns(letter, [paid], "R68"),
        }

    def returns(self, letter: Letter, returned: list[Credit], code: str) -> str:
        lines, total = [f"101 {ROUTING}", f"5220{'CO-OP':16}{letter.id}"], sum(it.amount for it in returned)
        for it in returned:
            lines += [f"621{ROUTING}{it.account:17}{int(it.amount * 100):010}{it.reference}", f"799{code}"]
        lines += ["8220", f"9{1:06}{1:06}{2 * len(returned):08}{0:022}{int(total * 100):012}"]
        return "".join(f"{it:94}\r\n" for it in lines)

    def rejection(self, letter: Letter) -> str | None:
        del letter
        return None
