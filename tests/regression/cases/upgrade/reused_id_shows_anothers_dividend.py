"""After the upgrade from 0.1.0, a newcomer's statement has a dividend of the member whose id they got.

Under 0.1.0 Ann, id 7, has 900 shares when a dividend is paid. She is moved, her id is corrected to 70,
and she is moved again. Carol then joins as 7, with 1 share. The records are those of a 7 who was only moved.

--control leaves out Ann's second move, which replaces the record of the correction.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net

net = Net(binary=first_release())
carol = someone("carol")
treasury = net.treasury(sheet([("7", someone("ann"), 900)]))["treasury"]
net.json("treasury", "dividend", treasury, 9, "--id", "q1")
net.json("treasury", "move", treasury, "7", ann := someone("ann 2"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900)]))
if not CONTROL:
    net.json("treasury", "move", treasury, "70", ann := someone("ann 3"))
net.json("treasury", "import", treasury, sheet([("70", ann, 900), ("7", carol, 1)]))
net.upgrade()
lines = net.json("treasury", "statement", treasury, "7")["dividends"]
is_shown = any(line.get("shares") in (900, "900") for line in lines)
verdict(is_shown, "the newcomer's statement has another's dividend", "it has none")
