"""Once a member has a new id, `bank export` no longer holds their row against the earlier runs.

May's run pays Ada. Her id then changes from 1001 to 5001, and the bank details are renumbered with a slip, so
that 5001 has someone else's name and IBAN. June's run should refuse that, but pays Ada's coins to the
stranger. With --control the row of her new id is her own, and the file pays her.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

ADAS, STRANGERS = "NL91ABNA0417164300", "AT611904300234573201"
PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")

coop, out = Coop(), WORK / "june.xml"
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
key, account = coop.join(1001)
coop.do("cash-out", 100, "--account", account, key=key)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{ADAS}\n")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
coop.do("rename", 1001, 5001)
coop.do("cash-out", 200, "--account", account, key=key)
row = f"Ada Obi,{ADAS}" if CONTROL else f"Ben Roy,{STRANGERS}"
details.write_text(f"member,name,iban\n5001,{row}\n")
said = coop.export(details, "--id", "june", "--out", out, *PAYER).stderr
assert ADAS in out.read_text() if CONTROL else out.exists() or "under another name and IBAN" in said
verdict(
    out.exists() and STRANGERS in out.read_text(),
    "a member was paid under another name and IBAN than in the last run",
    "the changed row was refused",
)
