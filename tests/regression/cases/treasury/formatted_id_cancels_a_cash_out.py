"""Ben's row is in the workbook of bank details, but his id has the format `#,##0`, as after pasting it.
Every other sheet refuses such a cell by its line. `bank export` skips the row, says that the file has no
account for him, and with the --cancel-missing that it advises cancels his request. With --control the cell
has no format.
"""

import openpyxl

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop

PAYER = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
for member in (1001, 1002):
    key, account = coop.join(member)
    coop.do("cash-out", 50, "--account", account, key=key)

book, details = openpyxl.Workbook(), WORK / "details.xlsx"
sheet = book.worksheets[0]
sheet.append(["member", "name", "iban"])
sheet.append([1001, "Ada", "NL91ABNA0417164300"])
sheet.append([1002, "Ben", "BE68539007547034"])
if not CONTROL:
    sheet["A3"].number_format = "#,##0"
book.save(details)
words = (details, "--id", "may", "--out", WORK / "may.xml", *PAYER)
if "--cancel-missing" in coop.export(*words).stderr:
    coop.export(*words, "--cancel-missing")
is_cancelled = coop.table("bank list")[1]["stage"] == "cancelled"
verdict(is_cancelled, "a listed member's cash-out was cancelled", "the row was read, or named")
