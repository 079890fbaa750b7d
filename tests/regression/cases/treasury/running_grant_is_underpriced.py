"""A running grant is priced too low once members have left the register.

A grant of 0.015 to 60,000 members will leave 100 of 1,000 coins. While it runs, an import removes
3,000 members. The commands then expect it to leave 145, and a dry run of a dividend of 120 passes.
--control leaves out the import.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="1s")
treasury = net.treasury(sheet(crowd(60_000)))["treasury"]
grant = net.begin("running", "treasury", "grant", treasury, "0.015", "--id", "g")
if not CONTROL:
    net.json("treasury", "import", treasury, sheet(crowd(57_000)), "--yes")
dry = net.attempt("treasury", "dividend", treasury, 120, "--id", "d", "--dry-run")
print(dry.stderr)
assert net.status(grant) == "running"
verdict(dry.returncode == 0, "the dry run passed a dividend that must fail", "it counted the grant")
