"""After the upgrade from 0.1.0, a newcomer has the vote of the member whose old id they were given.

Under 0.1.0 Ann, id 7, has 900 shares when a ballot opens. She is moved, her id is corrected to 70, and she is
moved again. Carol then joins as 7, with 1 share. The records are those of a 7 who was only moved.

--control leaves out Ann's second move, which replaces the record of the correction.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(binary=first_release())
carol_key, carol = net.user()
treasury = net.treasury(sheet([("7", someone("ann"), 900)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Which?"))
net.json("treasury", "move", treasury, "7", ann := someone("ann 2"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900)]))
if not CONTROL:
    net.json("treasury", "move", treasury, "70", ann := someone("ann 3"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900), ("7", carol, 1)]))
net.upgrade()
has_voted = net.run(*ballot(treasury, "vote", "agm", "yes"), key=carol_key).returncode == 0
verdict(has_voted, "the newcomer voted with another's shares", "the newcomer has no vote")
