"""A Swiss cooperative runs the manual's `bank export`, which has no --bic. The file gives its bank as
NOTPROVIDED, which is SEPA's convention and which the Swiss banks' schema does not allow. The run is closed by
then, and is refused with --bic. With --control the first command has --bic.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "CHF")
key, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=key)
details = file("details.csv", "member,name,iban\n1001,Ada,CH9300762011623852957\n")


def export(name: str, *more: str) -> str:
    out, payer = WORK / name, ("--payer", "Valley Co-op", "--iban", "CH5604835012345678009")
    coop.export(details, "--id", "2027-05", "--out", out, *payer, *more)
    return out.read_text() if out.exists() else ""


first, second = (
    export("first.xml", *["--bic=CRESCHZZ80A"] * CONTROL),
    export("second.xml", "--bic=CRESCHZZ80A"),
)
verdict(
    "NOTPROVIDED" in first and not second,
    "the run's only possible file is not valid in Switzerland",
    "it is valid",
)
