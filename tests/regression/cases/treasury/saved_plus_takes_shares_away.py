"""A `+5` that a spreadsheet has saved as `5` leaves a member with 5 of their 100 shares.

The clerk means five more, and `import --changes` asks nothing. With --control the clerk gives the totals
that they expect, and the sheet is refused.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 100) for i in range(100)]))["treasury"]
totals = ["--members", 100, "--total-shares", 10_005] if CONTROL else []
net.run("treasury", "import", treasury, file("day.csv", "member,shares\nm7,5\n"), "--changes", *totals)
shares = int(net.json("treasury", "statement", treasury, "m7")["shares"])
verdict(shares < 100, f"the member has {shares} of their 100 shares, unasked", "the member lost no share")
