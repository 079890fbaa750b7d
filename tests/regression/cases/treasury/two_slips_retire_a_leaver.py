"""A leaver's address stays retired although both members who had it by mistake have gone back.

Lea has left. A sheet gives her address to Ada, and the attempt to correct it gives it to Ben. The right
sheet takes him back too. The register looks only at the holder before Ben, who is no leaver, so Lea cannot
cash out. The manual's remedy, to take him there and back again, does not help. With --control only Ben has
had her address.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.net import Net
from harness.refunds import correct

net = Net()
(_, adas), (_, bens), (key, leas) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", adas, 10), ("ben", bens, 10), ("lea", leas, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
right, first, second = (adas, bens), (leas, bens), (adas, leas)
net.json("treasury", "import", treasury, sheet([("ada", adas, 10), ("ben", bens, 10)]))
for ada, ben in [*[first] * (not CONTROL), second, right, second, right]:
    correct(net, treasury, {"ada": ada, "ben": ben})
asked = net.run("treasury", "cash-out", treasury, 300, key=key)
verdict(asked.returncode, "the leaver's address is still retired", "it is hers again")
