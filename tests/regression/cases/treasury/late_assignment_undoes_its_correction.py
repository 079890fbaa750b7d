"""A late copy of a mistaken assignment takes the place of its correction, and the refund goes astray.

Ada's request is in doubt, since her old key has stood in Ben's row. The treasurer assigns it to Ben by
mistake, through a follower that goes down before it passes that on. At another node he assigns it to Ada,
which succeeds. The follower returns, and his cancel then pays Ben. With --control it returns before the
correction.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.coop import COIN
from harness.laggard import Laggard
from harness.refunds import correct

link = Laggard()
net = link.net
(key, old), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
net.json("treasury", "rekey", treasury, "ada", new)
for ben in old, bens:
    correct(net, treasury, {"ben": ben})
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
lost = ("treasury", "rekey", treasury, "--lost")
assert net.reach(net.height(), 1)
held = net.run(*lost, "ben", old, "--timeout", "4s", api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the assignment"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
if not CONTROL:
    assert net.run(*lost, "ada", old).returncode == 0
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
say("the late assignment has", net.ended(late)["status"])
if CONTROL:
    assert net.run(*lost, "ada", old).returncode == 0
net.json("treasury", "cash-out", treasury, "--cancel", reference)
to_ben = net.balance(bens) // COIN - 1000
verdict(to_ben > 0, "the corrected assignment is back, and Ben got Ada's refund", "the correction stands")
