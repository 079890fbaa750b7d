"""`treasury pay` waits for a dividend, but after two minutes gives up with "it has stopped making progress".

The dividend takes a step in every block meanwhile. --control lets it end first.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="500ms", sets=["block_units=250", "max_live=1"])
treasury = net.treasury(sheet([("ann", someone("ann"), 1), *crowd(10_000)]))["treasury"]
dividend, refunds = ("treasury", "dividend", treasury, 500, "--id", "year"), net.dir / "refunds.csv"
net.begin("running", *dividend)
if CONTROL:
    net.json(*dividend)
refunds.write_text("member,amount\nann,5\n")
paid = net.run("treasury", "pay", treasury, refunds, "--id", "refund", "--rows", 1, "--total", 5)
gave_up = "stopped making progress" in paid.stderr
assert gave_up or paid.returncode == 0
verdict(gave_up, "the upload gave up", "it waited, and the list was paid")
