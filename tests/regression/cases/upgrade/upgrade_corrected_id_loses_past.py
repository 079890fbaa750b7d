"""After the upgrade a member whose id 0.1.0 corrected, and who then left or was moved, has no vote and an
empty statement.

Member 007 has 90 shares when a dividend is paid and a ballot opens. An import corrects the id to 7, and a
later one removes the member. Under 0.1.0 their key still votes. After the upgrade it is refused, though the
ballot's own roll holds that very address. With --moved they get a new address by `move` instead of leaving.
With --control the upgrade comes before both changes.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net, MOVED = Net(binary=first_release()), "--moved" in sys.argv
(key, address), bob = net.user(), ("bob", someone("bob"), 10)
treasury = net.treasury(sheet([("007", address, 90), bob]))["treasury"]
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
if CONTROL:
    net.upgrade()
net.json("treasury", "import", treasury, sheet([("7", address, 90), bob]), *["--yes"] * CONTROL)
if MOVED:
    key, address = net.user()
    net.json("treasury", "move", treasury, "7", address)
else:
    net.json("treasury", "import", treasury, sheet([bob]), *["--yes"] * CONTROL)
    net.run(*ballot(treasury, "vote", "agm", "no"), key=key)
    net.run("treasury", "statement", treasury, key=key)
if not CONTROL:
    net.upgrade()
has_dividend = "Q1" in net.run("treasury", "statement", treasury, key=key).stdout
votes = net.run(*ballot(treasury, "vote", "agm", "yes"), key=key).returncode == 0
verdict(
    not (has_dividend and votes),
    f"the member's statement has their dividend: {has_dividend}; they can vote: {votes}",
    "the member keeps their past",
)
