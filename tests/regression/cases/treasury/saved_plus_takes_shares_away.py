"""A `+5` that a spreadsheet has saved as `5` leaves a member with 5 of their 100 shares.

The clerk means five more, and `import --changes` asks nothing. The clerk first gives no totals, and then
those that they expect. With --control the row has 105.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import file
from harness.counts import totals
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 100) for i in range(100)]))["treasury"]
day = file("day.csv", f"member,shares\nm7,{105 if CONTROL else 5}\n")
for stated in ((), totals(100, 10_005)):
    net.run("treasury", "import", treasury, day, "--changes", *stated, as_typed=True)
shares = int(net.json("treasury", "statement", treasury, "m7")["shares"])
verdict(shares < 100, f"the member has {shares} of their 100 shares, unasked", "the member lost no share")
