"""The day's changes end in a row with the year and the sum. The year has the form of the members' numbers, so
`import --changes` admits it. The clerk first gives no totals, and then the true ones. With --control the row
is left out.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop = Coop()
day = file("day.csv", "member,shares\n1001,12\n1002,13\n" + ("" if CONTROL else "2027,25\n"))
for stated in ((), totals(3, 35)):
    coop.run("import", day, "--changes", "--yes", *stated, as_typed=True)
verdict(coop.do("show")["members"] > 3, "the year has become a member", "no row of totals is a member")
