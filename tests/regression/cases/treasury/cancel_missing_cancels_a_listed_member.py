"""`bank export --cancel-missing` cancels the request of a member who has bank details.

Ada's id is corrected after she has asked, and her row has the new id. The command should send nothing until
the treasurer has said who is meant. It counts her as being without details instead, and the bank does not pay
her. With --control the option is left out.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")

coop = Coop(members=2)
coop.do("dividend", 600, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
for member in 1002, 1001:
    key, account = coop.join(member)
    coop.do("cash-out", 300, "--account", account, key=key)
coop.do("rename", 1001, 5001)
rows = "member,name,iban\n5001,Ada Obi,NL91ABNA0417164300\n1002,Ben Roy,GB29NWBK60161331926819\n"
options = ("--id", "may", "--out", WORK / "may.xml", *PAYER, *["--cancel-missing"] * (not CONTROL))
coop.export(file("details.csv", rows), *options)
stage = coop.do("statement", 5001)["cash_outs"][0]["stage"]
verdict(stage == "cancelled", "a member who has a row was cancelled as missing", "her request stands")
