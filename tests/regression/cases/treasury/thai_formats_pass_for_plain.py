"""A workbook names a built-in format only by its number, and the reader lacks the Thai ones, 59 to 81. It
takes them for plain numbers. So a cell that shows 25% is withheld as 0.25 coins, and an id that became a date
is loaded as its serial number. With --control the format is the usual percentage, which is refused.
"""

from zipfile import ZipFile

from openpyxl import Workbook

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop
from harness.statements import deductions

book = Workbook()
book.worksheets[0].append(["member", "amount", "withheld"])
book.worksheets[0].append([1001, 100, 0.25])
book.worksheets[0]["C2"].number_format = "0%"
book.save(WORK / "usual.xlsx")
with ZipFile(WORK / "usual.xlsx") as usual, ZipFile(WORK / "list.xlsx", "w") as thai:
    for name in usual.namelist():
        thai.writestr(
            name, usual.read(name).replace(b'numFmtId="9"', b'numFmtId="%d"' % (9 if CONTROL else 67))
        )

coop = Coop()
sums = deductions(coop.net, withheld=0.25)
done = coop.run("pay", WORK / "list.xlsx", "--id", "refund", "--rows", 1, "--total", 100, *sums)
verdict(done.returncode == 0, "a percentage was taken for coins", "it was refused")
