"""A member's IBAN is changed in the file of bank details, and the name is left as it was. A new payee must be
confirmed, but this is exported with no question, so whoever edits the file can redirect a cash-out. With
--control the IBAN stays.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

ADAS, OTHER = "NL91ABNA0417164300", "FR1420041010050500013M02606"
PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
coop, out = Coop(), WORK / "june.xml"
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
key, account = coop.join(1001)
coop.do("cash-out", 20, "--id", "first", "--account", account, key=key)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{ADAS}\n")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *PAYER).returncode == 0
coop.do("cash-out", 30, "--id", "second", "--account", account, key=key)
details.write_text(f"member,name,iban\n1001,Ada Obi,{ADAS if CONTROL else OTHER}\n")
coop.run("bank export", details, "--id", "june", "--out", out, *PAYER)
assert out.exists() or not CONTROL
if not out.exists():
    # Nor may a row that names the request by its reference get round the question.
    reference = coop.table("bank list")[-1]["reference"]
    details.write_text(f"member,name,iban\n1001,Ada Obi,{ADAS}\n{reference},Ada Obi,{OTHER}\n")
    coop.run("bank export", details, "--id", "june", "--out", out, *PAYER)
is_unasked = out.exists() and OTHER in out.read_text()
if not out.exists():
    shown = coop.run("bank export", details, "--id", "june", "--dry-run", *PAYER).stdout
    assert any("CHANGED" in it and ADAS in it and OTHER in it for it in shown.splitlines())
    assert coop.export(details, "--id", "june", "--out", out, *PAYER).returncode == 0
    assert OTHER in out.read_text()
verdict(is_unasked, "another IBAN was paid unasked", "it was not")
