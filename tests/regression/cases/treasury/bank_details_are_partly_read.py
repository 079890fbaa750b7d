"""The bank details head their column of banks "BIC/SWIFT", and the row that says who is meant by a request
has its reference in small letters, as `bank return` and `cash-out --cancel` take it. `bank export` passes
over both without a word. The file pays the row of the id, and names no bank for a payment outside SEPA.
With --control the heading is "BIC", and the reference is in capitals.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
for member in (1001, 1002):
    key, account = coop.join(member)
    coop.do("cash-out", 50, "--account", account, key=key)

reference = coop.table("bank list")[1]["reference"]
rows = [
    f"member,name,iban,{'BIC' if CONTROL else 'BIC/SWIFT'}",
    "1001,Ada,TR330006100519786457841326,TCZBTR2A",
    "1002,Zed,BE68539007547034,",
    f"{reference if CONTROL else reference.lower()},Ben,NL91ABNA0417164300,",
]
out = WORK / "may.xml"
if coop.export(file("details.csv", "\n".join(rows)), "--id", "may", "--out", out, *PAYER).returncode != 0:
    verdict(False, "the details are refused")
wrong = ["lacks Ada's BIC"] * ("TCZBTR2A" not in out.read_text()) + ["pays Zed"] * ("Zed" in out.read_text())
verdict(wrong, f"the bank's file {' and '.join(wrong)}", "the bank's file is as the details say")
