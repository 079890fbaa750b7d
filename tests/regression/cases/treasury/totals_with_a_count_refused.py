"""A workbook from openpyxl is refused if its row of totals also counts the members.

docs/reference/sheets.md: "A row of totals with no result is skipped." That holds only if the formula is under
the shares. With `Total | =COUNTA(...) | =SUM(...)`, the row is taken for a member whose address has no
result, before its label is looked at. Release 96606b1 reads the file. --control leaves the count out. A row
of totals may be a member, so the totals are stated.
"""

import openpyxl

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, verdict
from harness.net import Net

net, book = Net(), openpyxl.Workbook()
treasury = net.treasury(sheet([("1", someone("1"), 5)]))["treasury"]
for row in (
    ("member", "address", "shares"),
    ("1", someone("1"), 5),
    ("2", someone("2"), 7),
    ("Total", None if CONTROL else "=COUNTA(B2:B3)", "=SUM(C2:C3)"),
):
    book.worksheets[0].append(row)
book.save(file := WORK / "members.xlsx")
done = net.run("treasury", "import", treasury, file, "--dry-run", "--members", 2, "--total-shares", 12)
verdict(done.returncode, "the row of totals stopped the sheet", "it was read")
