"""A copy of an approval that was signed and revoked under 0.1.0 counts if it arrives after the upgrade.

Ann signs `propose` for a withdrawal twice, as 0.1.0 does, with no basis. One copy is recorded and revoked.
The other reaches the chain after the upgrade, and Bob alone then pays. With --control it never arrives.
"""

from harness.addresses import decode, sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net
from harness.signing import Account, call, le, sized

net, shop = Net(binary=first_release()), someone("shop")
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
ann, (bob_key, bob) = Account(net, 1_000_000_000), net.user()
net.json("treasury", "officers", treasury, ann.address, bob, "--threshold", 2)
approval = call(treasury, "propose", sized(b"rent") + b"\2" + decode(shop) + le(5_000_000, 16), 2_000)
copy = ann.sign(approval)
assert ann.do(approval)["status"] == "succeeded"
proposal = net.json("treasury", "proposals", treasury)["proposals"][0]["proposal"]
assert ann.do(call(treasury, "revoke", bytes.fromhex(proposal), 2_000))["status"] == "succeeded"
net.upgrade()
if not CONTROL:
    net.ended(ann.post([copy])[0])
net.json("treasury", "withdraw", treasury, shop, 5, "--id", "rent", key=bob_key)
verdict(net.balance(shop), "a revoked approval made the payment", "the payment waits for a second officer")
