"""`--cancel-missing` cancels the cash-out of a leaver whose row has lost its leading zero.

Ada, member 0417, has left and cashes out. A spreadsheet has saved her row of the bank details as 417. The
reader notices `1002.0` or `01002` for member 1002, but not the usual loss of zeros. The check for unknown
ids passes too, as no present member lacks a row. So she is taken to have no details. With --control her row
keeps its zero.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop, file

coop = Coop(members=1)
coop.do("import", file("joins.csv", "member,shares,address\n0417,10,new\n"), "--changes")
coop.do("dividend", 200, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
members = [coop.join(id) for id in ("0417", "1001")]
coop.do("import", file("leaves.csv", "member,shares\n0417,remove\n"), "--changes")
for key, account in members:
    coop.do("cash-out", 100, "--account", account, key=key)

rows = f"{'0417' if CONTROL else '417'},Ada Obi,NL91ABNA0417164300\n1001,Ben Li,BE68539007547034\n"
payer = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
details = file("details.csv", "member,name,iban\n" + rows)
coop.export(details, "--id", "may", "--out", WORK / "may.xml", *payer, "--cancel-missing")
stages = [it["stage"] for it in coop.table("bank list")]
verdict("cancelled" in stages, "a listed leaver's cash-out was cancelled", f"the requests are {stages}")
