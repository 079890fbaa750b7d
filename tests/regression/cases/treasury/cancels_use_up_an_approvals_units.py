"""One officer's cancels of other calls make a waiting last approval run out of units.

While a dividend runs, Bob's last approval of a withdrawal waits. Cat sends 63 calls that have nothing to do
with it, and cancels them. The manual says that up to 64 leave it standing. But the approval reads each of
them four times, which it has not prepaid, and fails. With --control Cat cancels nothing.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, call, cancel

net = Net(sets=["block_units=250", "max_live=10"])
treasury = net.treasury(sheet(crowd(1500)))["treasury"]
(ann_key, ann), (bob_key, bob), cat = net.officer(), net.officer(), Account(net, 1_000_000_000)
net.json("treasury", "officers", treasury, ann, bob, cat.address, "--threshold", 2)
rent = net.json("treasury", "withdraw", treasury, someone("shop"), 5, "--id", "rent", key=ann_key)["proposal"]
dividend = ("treasury", "dividend", treasury, 100, "--id", "q1")
net.json(*dividend, key=ann_key)
net.begin("running", *dividend, key=bob_key)
approval = net.begin("waiting", "treasury", "approve", treasury, rent, key=bob_key)
order = b"\x02\0\0\0q2\0" + (1).to_bytes(16, "little") + bytes.fromhex(net.basis(treasury)["output"])
others = cat.send(*[call(treasury, "propose_on", order)] * 63)
wait_for(lambda: all(net.status(it) == "waiting" for it in others))
if not CONTROL:
    cat.send(*map(cancel, range(63)))
ended = net.ended(approval)
say("the approval:", ended["status"], ended["units"], "units", ended["failure"] and ended["failure"]["code"])
verdict(ended["failure"], "cancels of other calls made an approval fail", "the withdrawal is paid")
