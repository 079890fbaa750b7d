"""Two approvals that were given as 2 of 3 needed pay after the upgrade, because 0.1.0 changed the officers
while they waited.

Behind a running grant, Ann and Bob approve a withdrawal that needs three. The board then replaces Cat and
lowers the threshold to two. Every approval lapses when the officers change, but after the upgrade these two
pay. With --control the upgrade comes first, and both lapse.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, broken, first_release, say, verdict
from harness.net import Net

net = Net(block_time="500ms", binary=first_release())
treasury, payee = net.treasury(sheet(crowd(40_000)))["treasury"], someone("payee")
(ann, a), (bob, b), (cat, _) = net.board(treasury, 3, 3)
if CONTROL:
    net.upgrade()
grant = ("treasury", "grant", treasury, "0.001", "--id", "fees")
change = ("treasury", "officers", treasury, a, b, net.user()[1], "--threshold", 2)
for key in (ann, bob):
    net.json(*grant, key=key)
running = net.begin("running", *grant, key=cat)
waiting = [
    net.begin("waiting", "treasury", "withdraw", treasury, payee, 700, "--id", "rent", key=key)
    for key in (ann, bob)
]
for key in (ann, bob, cat):
    net.json(*change, key=key)
if not CONTROL:
    net.stop()
    net.upgrade()
if [net.status(it) for it in waiting] != ["waiting"] * 2:
    broken("the approvals no longer wait")
for it in map(net.ended, waiting):
    say(it["status"], it.get("failure") or "")
got = net.balance(payee)
verdict(
    got > 0,
    f"two approvals of the old board, which needed three, paid {got} base units",
    "both approvals lapsed with the officers",
)
