"""On a day without changes, `import --changes` admits the row of totals as a member.

The day's export always ends in a row `Ergebnis`. A row that stands alone is never doubted, so when there is
no other, it joins with 0 shares. It gets every grant, and counts towards a quorum of members. With --control
the day has one change, and the row is refused.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop = Coop()
rows = "1001,12\nErgebnis,12\n" if CONTROL else "Ergebnis,0\n"
coop.run("import", file("day.csv", "member,shares\n" + rows), "--changes", *totals(3, 32 if CONTROL else 30))
verdict(coop.do("show")["members"] > 3, "a row of totals has become a member", "the row is refused")
