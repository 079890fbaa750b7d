"""The `cancel` that a member's `transfer` advises reports success, and the payment is made all the same.

After an unknown outcome the command prints `marrowgate cancel --nonce N`, without the `--account` that it was
given. Run as printed, that cancels the nonce of the key's own account, if it has coins, and says that nothing
with that nonce can take effect. The member pays again under a new name, and the shop gets both. With
--control the account is in MARROWGATE_ACCOUNT.
"""

import os

from harness.case import CONTROL, capture, verdict
from harness.laggard import Laggard
from harness.members import cooperative, join

link = Laggard()
net = link.net
shop, (key, account) = net.payee("shop"), join(net, cooperative(net), 1001)
net.json("transfer", account, 20)
net.json("transfer", net.json("key", "show", key)["address"], 1)
if CONTROL:
    os.environ["MARROWGATE_ACCOUNT"] = account
pay = ("--account", account, "transfer", shop, 5)
first = net.run(*pay, "--timeout", "3s", key=key, api=link.api_that_cuts())
advice = capture(r"too late: marrowgate (.*)", first.stderr).split()
if net.run(*advice, key=key).returncode == 0:
    net.run(*pay, "--id", "second-try", key=key)
link.cut = False
assert net.ready(1) == "ready" and net.reach(net.height() + 15)
coins = net.balance(shop) // 10**6
verdict(coins > 5, f"the shop has {coins} coins for a payment of 5")
