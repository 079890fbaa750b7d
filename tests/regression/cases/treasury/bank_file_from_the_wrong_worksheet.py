"""Of two worksheets with bank details, `bank export` silently takes the one that has the optional column.

The workbook's first worksheet has the members' present accounts. The second keeps their old ones, from the
days when a BIC was needed. The command reads only the second, says nothing of that, and closes a run that
pays the old account. With --control the treasurer names the worksheet, and the file pays the present one.
"""

from openpyxl import Workbook

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop

PRESENT, OLD = "NL91ABNA0417164300", "AT611904300234573201"

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
key, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=key)
book = Workbook()
present, old = book.worksheets[0], book.create_sheet("Until 2015")
present.title = "Accounts"
present.append(["member", "name", "iban"])
present.append([1001, "Ada Obi", PRESENT])
old.append(["member", "name", "iban", "bic"])
old.append([1001, "Ada Obi", OLD, "BKAUATWW"])
book.save(WORK / "details.xlsx")
out, payer = WORK / "run.xml", ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
named = ("--worksheet", "Accounts") if CONTROL else ()
said = coop.export(WORK / "details.xlsx", "--id", "2027-05", "--out", out, *payer, *named).stderr
assert PRESENT in out.read_text() if CONTROL else out.exists() or "Until 2015" in said
pays_old = out.exists() and OLD in out.read_text()
say("the bank's file pays the old account:", pays_old)
verdict(pays_old, "the bank's file was made from the wrong worksheet", "no worksheet was guessed")
