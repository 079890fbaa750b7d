"""One of three members banks in Turkey, which has IBANs but is outside SEPA. `bank export` says nothing, puts
that payment into a batch that is marked as SEPA, and closes the run. A corrected file can then never be
written. With --british the account is in SEPA but outside the EEA, so the payer's postal address is required,
which no option gives. With --control the account is Belgian.
"""

import re
import sys

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file

BELGIAN, BRITISH, TURKISH = "BE68539007547034", "GB29NWBK60161331926819", "TR330006100519786457841326"
foreign = BRITISH if "--british" in sys.argv else TURKISH

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
for member in (1001, 1002, 1003):
    key, account = coop.join(member)
    coop.do("cash-out", 300, "--account", account, key=key)


def is_unfit(iban: str, name: str) -> bool:
    rows = f"1001,Ada,NL91ABNA0417164300\n1002,Ben,AT611904300234573201\n1003,Cy,{iban}\n"
    details, out = file("details.csv", "member,name,iban\n" + rows), WORK / name
    payer = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
    coop.export(details, "--id", "2027-05", "--out", out, *payer)
    batches = re.findall(r"(?s)<PmtInf>.*?</PmtInf>", out.read_text() if out.exists() else "")
    marked = [it for it in batches if "<Cd>SEPA</Cd>" in it]
    return any(TURKISH in it or (BRITISH in it and "<PstlAdr>" not in it) for it in marked)


first = is_unfit(BELGIAN if CONTROL else foreign, "first.xml")
say("unfit for SEPA:", first, "; and with the details corrected:", is_unfit(BELGIAN, "second.xml"))
verdict(first, "a run was closed on a SEPA batch that breaks the scheme's rules", "no such batch was written")
