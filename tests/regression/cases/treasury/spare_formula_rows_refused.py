"""The formula for the shares is copied a few rows past the last member, where it shows 0.

Those rows have no id and no address, so they can be nobody. Yet the sheet is refused as having two readings.
With --control the formula ends at the last member.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.counts import totals
from harness.net import Net

net = Net()
rows = [(f"M{1001 + i}", someone(f"m{i}"), 10) for i in range(5)]
treasury = net.treasury(sheet(rows))["treasury"]
done = net.run(
    "treasury",
    "import",
    treasury,
    sheet(rows + [("", "", 0)] * (0 if CONTROL else 3)),
    "--dry-run",
    *totals(5, 50),
)
verdict(done.returncode, "empty rows were taken for possible members", "the empty rows raised no doubt")
