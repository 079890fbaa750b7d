"""The register lets a member be given the address that their id left with, so a dividend goes to a lost key.

Member 7 is removed, and comes back at a new address. A sheet that gives them the old one "is refused as if it
were retired" (docs/reference/treasury.md), but only the present command checks that. An officer who still has
the commands of 0.1.0 imports last year's sheet, and the next dividend is paid to the old key. With --control
that officer has the present commands.
"""

from harness.addresses import sheet, someone
from harness.case import BINARY, CONTROL, first_release, verdict
from harness.moved import moved_net

net, stayer, old, new = moved_net(), ("8", someone("8"), 10), someone("lost key"), someone("new key")
first = sheet([("7", old, 90), stayer])
treasury = net.treasury(first)["treasury"]
for rows in ([stayer], [("7", new, 90), stayer]):
    net.json("treasury", "import", treasury, sheet(rows), "--yes")
if not CONTROL:
    net.binary = first_release()
net.run("treasury", "import", treasury, first, *["--yes"] * CONTROL)
net.binary = BINARY
net.run("treasury", "dividend", treasury, 100, "--id", "Q1")
verdict(
    net.balance(old) > 0,
    f"the older sheet was taken, and the lost key got {net.balance(old)} base units",
    "the older sheet was refused",
)
