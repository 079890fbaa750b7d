"""After the upgrade from 0.1.0, a newcomer is shown another member's weight and vote as her own.

The story is that of F200: Ann, id 7, votes with 900 shares, is moved, corrected to 70 and moved again. Carol
joins as 7. Her statement says that she voted with 900, and her refused vote advises the two moves.
--control leaves out Ann's second move.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(binary=first_release())
(ann_key, ann), (carol_key, carol) = net.user(), net.user()
treasury = net.treasury(sheet([("7", ann, 900)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Which?"))
net.json(*ballot(treasury, "vote", "agm", "no"), key=ann_key)
net.json("treasury", "move", treasury, "7", ann := someone("ann 2"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900)]))
if not CONTROL:
    net.json("treasury", "move", treasury, "70", ann := someone("ann 3"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900), ("7", carol, 1)]))
net.upgrade()
assert net.run(*ballot(treasury, "vote", "agm", "yes"), key=carol_key).returncode
shown = net.run("treasury", "statement", treasury, "7").stdout
verdict("weight 900" in shown, "the newcomer is shown another's vote", "she is shown none")
