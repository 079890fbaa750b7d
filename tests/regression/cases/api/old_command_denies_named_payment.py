"""The earlier release's `transfer --id` calls a payment of this release another's, and advises paying again.

The same words are run on two machines, of which only the first is upgraded. The new command marks the
payment with an expiry, so the old one does not know it. It says that the id "belongs to another
transaction" and "Give this payment an id of its own". Doing so pays twice. With --control the old command
runs first.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, second_release, verdict
from harness.moved import moved_net

net, shop = moved_net(), someone("shop")
order = [second_release(), BINARY] if CONTROL else [BINARY, second_release()]
net.binary = order[0]
assert net.run("transfer", shop, 10, "--id", "rent").returncode == 0
net.binary = order[1]
if "an id of its own" in net.run("transfer", shop, 10, "--id", "rent").stderr:
    net.run("transfer", shop, 10, "--id", "rent-2")
verdict(
    net.balance(shop) > 10**7, "the command's advice paid the rent twice", "the rerun reported the payment"
)
