"""`import --changes` admits a last row that has the count and the exact sum of the others.

The members' numbers begin with 1, and have gaps. The day's sheet has four rows, and below them a
spreadsheet's COUNT and SUM: `4,100`. No member has the number 4, so one is admitted with all those shares.
With --control the numbers begin with 11, and the row is refused.
"""

from harness.case import CONTROL, verdict
from harness.coop import file
from harness.counts import totals
from harness.net import Net

net = Net()
ids = [11 if CONTROL else 1, 17, 23, 58]
members = file("members.csv", "member,shares\n" + "".join(f"{it},10\n" for it in ids))
treasury = net.json("treasury", "create", members, "--members", 4, "--total-shares", 40)["treasury"]
day = file("day.csv", "member,shares\n17,20\n23,30\n58,45\n59,5\n4,100\n")
net.run("treasury", "import", treasury, day, "--changes", "--yes", *totals(5, 110))
is_member = net.run("treasury", "statement", treasury, 4).returncode == 0
verdict(is_member, "a row with a count and a sum has become a member", "the row is refused")
