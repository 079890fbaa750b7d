"""After the upgrade, a member whose address an import of 0.1.0 changed has no vote and no older dividend.

A ballot is open and Q1 is paid. One import gives Ann a new address, and a second adds a member. 0.1.0
recorded a reused id in the same way, so her row may be another's. With --control the upgrade comes first.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(binary=first_release())
(key, address), bob = net.user(), ("bob", someone("bob"), 10)
treasury = net.treasury(sheet([("ann", someone("ann"), 90), bob]))["treasury"]
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
if CONTROL:
    net.upgrade()
    net.json("treasury", "move", treasury, "ann", address)
rows = [("ann", address, 90), bob]
for members in (rows, [*rows, ("cy", someone("cy"), 1)]):
    net.json("treasury", "import", treasury, sheet(members), *["--yes"] * CONTROL)
if not CONTROL:
    net.upgrade()
wrong = []
statement = net.run("treasury", "statement", treasury, "ann")
assert statement.returncode == 0
if " \N{MULTIPLICATION SIGN} " not in statement.stdout:
    wrong.append("Ann's statement lacks Q1")
if net.run(*ballot(treasury, "vote", "agm", "yes"), key=key).returncode:
    wrong.append("Ann cannot vote")
verdict(wrong, ", and ".join(wrong), "Ann has her dividend and her vote")
