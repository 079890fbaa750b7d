"""The registrar keeps the day's changes in a table of German Excel, whose row of totals is called "Ergebnis".
`import --changes` admits that row as a member with the sum of the others' shares, although every other id is
a number, and the next dividend pays it. With --control the row is called "Total", and is refused.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop = Coop(30)
label = "Total" if CONTROL else "Ergebnis"
today = file("today.csv", f"member;shares\n1001;25\n1002;40\n2051;5\n{label};70\n")
coop.run("import", today, "--changes", *totals(31, 350))
coop.do("dividend", 4200, "--id", "dividend-2027")
rows = [it for it in coop.table("export", "--id", "dividend-2027") if it["member"] == label]
say("the dividend's rows for it:", rows)
verdict(rows, "a row of totals was paid a dividend", "the row of totals is no member")
