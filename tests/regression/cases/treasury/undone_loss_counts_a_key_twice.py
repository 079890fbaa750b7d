"""One key votes for two members, once a mistaken `rekey --lost` has been undone.

Ben's key is in Ada's row, and votes. The board puts it in his own row, where it votes again, and he then
loses it. By mistake the board calls it Ada's lost key, and undoes that. With --control it makes no mistake.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net(block_time="100ms")
key, bens = net.user()
treasury = net.treasury(sheet([("ada", bens, 90), ("ben", someone("a slip"), 10)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Sell the mill?"))
net.json(*ballot(treasury, "vote", "agm", "yes"), key=key)
net.json("treasury", "correct", treasury, "ada", someone("ada"), "ben", bens)
net.json(*ballot(treasury, "vote", "agm", "no"), key=key)
net.json("treasury", "rekey", treasury, "ben", someone("ben"))
for member in () if CONTROL else ("ada", "ben"):
    net.json("treasury", "rekey", treasury, "--lost", member, bens)
net.json(*ballot(treasury, "close", "agm"))
adas, own = (int(it["shares"]) for it in net.json(*ballot(treasury, "tally", "agm"))["tally"])
assert own == 10, "Ben's own vote is gone"
verdict(adas, "one key has voted for two members", "only Ben's own vote counts")
