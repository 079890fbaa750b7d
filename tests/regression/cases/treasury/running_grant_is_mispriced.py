"""A running grant is priced by the present register, not by the one that it pays.

A grant of 0.015 to 60,000 members will leave 100 of 1,000 coins. While it runs, an import adds 7,000 members.
At that count the fund could not pay it, so the commands leave it out, and a dry run of a dividend of 600
passes. --control leaves out the import.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="1s")
treasury = net.treasury(sheet(crowd(60_000)))["treasury"]
grant = net.begin("running", "treasury", "grant", treasury, "0.015", "--id", "g")
if not CONTROL:
    net.json("treasury", "import", treasury, sheet(crowd(67_000)), "--yes")
dry = net.attempt("treasury", "dividend", treasury, 600, "--id", "d", "--dry-run")
print(dry.stderr)
assert net.status(grant) == "running"
verdict(dry.returncode == 0, "the dry run passed a dividend that must fail", "it counted the grant")
