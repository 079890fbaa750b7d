"""The day's changes come from a pivot table, which by default puts each branch's total above its members. In
a second sheet, a count stands between the members and their total. Every figure is right, and no label looks
like an id such as M-1, yet `import --changes` admits these rows as members, and the dividend pays them.
With --control each total directly follows its members, and both sheets are refused.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop = Coop()
members = "member;address;shares\n" + "".join(f"M-{it};new;10\n" for it in range(1, 31))
coop.do("import", file("members.csv", members), "--members", 30, "--total-shares", 300, "--yes")

sheets = ["North;65 M-1;25 M-2;40 South;30 M-3;12 M-4;18", "M-5;25 M-6;40 M-7;15 Anzahl;3 Ergebnis;80"]
if CONTROL:
    sheets = ["M-1;25 M-2;40 North;65 M-3;12 M-4;18 South;30", "M-5;25 M-6;40 M-7;15 Ergebnis;80 Anzahl;3"]
for rows, shares in zip(sheets, (355, 350), strict=True):
    today = file("today.csv", "member;shares\n" + rows.replace(" ", "\n"))
    coop.run("import", today, "--changes", *totals(30, shares))
coop.do("dividend", 1000, "--id", "dividend-2027")
paid = [it["member"] for it in coop.table("export", "--id", "dividend-2027")]
labels = [it for it in paid if not it.startswith("M-")]
verdict(labels, f"the rows of totals {labels} were paid a dividend", "no row of totals is a member")
