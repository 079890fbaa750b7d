"""An approval of a ballot's opening outlives a change of the register that 0.1.0 made, and opens it on the
other roll.

Ann approves the opening. An import then gives a newcomer nine tenths of the shares. After the upgrade Ann's
approval should have lapsed, as a dividend's does, and docs/reference/treasury.md lists no exception for it.
But it is listed, and Bob alone opens the ballot. With --control the upgrade comes before the import, and the
approval lapses.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net

net, rows = Net(binary=first_release()), crowd(10)
treasury = net.treasury(sheet(rows))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
opening = ("treasury", "ballot", "open", treasury, "--id", "agm", "Sell the farm?")
net.json(*opening, key=ann)
if CONTROL:
    net.upgrade()
file = sheet([*rows, ("whale", someone("whale"), 90)])
for key in (bob, cat):
    net.json("treasury", "import", treasury, file, *["--yes"] * CONTROL, key=key)
if not CONTROL:
    net.upgrade()
net.run("treasury", "proposals", treasury)
net.run(*opening, key=bob)
is_open = net.run("treasury", "ballot", "show", treasury, "--id", "agm").returncode == 0
verdict(
    is_open, "an approval from before the import opened the ballot on the new register", "the approval lapsed"
)
