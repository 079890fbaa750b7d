"""After the upgrade, a newcomer to whom 0.1.0 gave a leaver's id has the leaver's dividends and replaces
their vote.

Member 7 holds 90 shares of 100, is paid a dividend, votes yes and is removed. A later import gives id 7 to a
newcomer with 1 share. A newcomer inherits nothing, but their statement shows the dividend, and their no
weighs 90. With --control the upgrade comes before the two imports.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(binary=first_release())
(leaver, old), (newcomer, new), stayer = net.user(), net.user(), ("8", someone("8"), 10)
treasury = net.treasury(sheet([("7", old, 90), stayer]))["treasury"]
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
net.json(*ballot(treasury, "vote", "agm", "yes"), key=leaver)
if CONTROL:
    net.upgrade()
for rows in ([stayer], [("7", new, 1), stayer]):
    net.json("treasury", "import", treasury, sheet(rows), *["--yes"] * CONTROL)
if not CONTROL:
    net.upgrade()
inherits = "Q1" in net.run("treasury", "statement", treasury, key=newcomer).stdout
votes = net.run(*ballot(treasury, "vote", "agm", "no"), key=newcomer).returncode == 0
net.json(*ballot(treasury, "close", "agm"))
net.run(*ballot(treasury, "tally", "agm"))
verdict(
    inherits or votes,
    f"the newcomer has the leaver's dividend: {inherits}; replaced the leaver's 90 shares of yes: {votes}",
    "the newcomer inherits nothing",
)
