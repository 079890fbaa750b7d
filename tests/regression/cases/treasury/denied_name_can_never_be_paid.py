"""A member's named payment that a block has denied can never be made, although its account has thawed.

The payment is at a follower that goes down. The member's two keys then freeze the account, so a block
denies the payment when the follower returns. They thaw it. payments.md says that a name whose payment
failed can be used again. But a denial uses no nonce, so every rerun signs the very bytes that were denied,
and reports that the account is frozen. With --control the rerun has another name.
"""

from harness.case import CONTROL, capture, verdict
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(phone, account), (laptop, laptop_at) = coop.join(1001), coop.new_key("laptop")
phone_at, shop, own = net.json("key", "show", phone)["address"], net.payee("shop"), ("--account", account)
net.json("transfer", account, 100)
net.json("account", "add-key", laptop_at, *own, key=phone)
assert net.reach(net.height(), 1)
pay = ("transfer", shop, 10, *own, "--id")
first = net.run(*pay, "rent", "--timeout", "4s", key=phone, api=link.api_that_cuts())
assert "is unknown" in first.stderr, "the follower must hold the payment"
net.kill(1)
link.cut = False
net.json("account", "drop-key", phone_at, *own, key=laptop)
assert net.json("account", "object", *own, key=phone)["frozen_by"]
net.start(1)
denied = net.ended(capture(r"sending transaction (\w+)", first.stderr), 30)
assert "frozen" in denied["failure"]["message"], denied
for key in (phone, laptop):
    net.json("account", "end-dispute", *own, key=key)
for _ in range(2):
    rerun = net.run(*pay, "rent-2" if CONTROL else "rent", "--timeout", "20s", key=phone)
verdict(net.balance(shop) == 1, f"the name cannot be paid: {rerun.stderr.splitlines()[-1]}", "it is paid")
