"""One key has two votes, after the board has said that a leaver's address is a present member's.

Ben's key is in Ada's row by mistake, and votes with her shares. Ada leaves. The treasurer then corrects Ben's
row to that key, and Ben votes with his own shares too. With --control Ada stays, and both rows are corrected.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net, ballot

net = Net(block_time="100ms")
key, bens = net.user()
treasury = net.treasury(sheet([("ada", bens, 90), ("ben", someone("typo"), 10)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Sell the mill?"))
net.json(*ballot(treasury, "vote", "agm", "no"), key=key)
if not CONTROL:
    net.json(
        "treasury", "import", treasury, file("left.csv", "member,shares\nada,remove\n"), "--changes", "--yes"
    )
net.json("treasury", "correct", treasury, "ben", bens, *("ada", someone("ada")) * CONTROL)
net.json(*ballot(treasury, "vote", "agm", "no"), key=key)
net.json(*ballot(treasury, "close", "agm"))
tally = [int(it["shares"]) for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]]
verdict(tally != [0, 10], f"one key has voted for two members: {tally}", "only Ben's own vote counts")
