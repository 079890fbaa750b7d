"""The steps for a cash-out in doubt credit it to another member, while the slip that raised the doubt stands.

Ada hands in 300 coins. A sheet then swaps her address and Ben's, so her cancel is refused. The treasurer
does as the command and cash-outs.md say: he finds that the key was Ada's, takes her present address from
her statement, assigns the request to it and cancels. Nothing tells him to correct the register first, and
that address is Ben's key. With --control the sheet is right.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict
from harness.coop import COIN
from harness.net import Net
from harness.refunds import correct

net = Net()
(key, adas), (_, bens) = net.user(), net.user()
treasury = net.treasury(sheet([("ada", adas, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
ada, ben = (adas, bens) if CONTROL else (bens, adas)
correct(net, treasury, {"ada": ada, "ben": ben})
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
cancel = ("treasury", "cash-out", treasury, "--cancel", reference)
assert "`bank assign` is gone" in net.run("treasury", "bank", "assign", treasury, reference, bens).stderr
net.json(*cancel)
to_ben = net.balance(bens) // COIN - 1000
say("Ben got", to_ben, "coins")
verdict(to_ben > 0, "the request that was assigned to Ada was credited to Ben's key", "Ben got nothing")
