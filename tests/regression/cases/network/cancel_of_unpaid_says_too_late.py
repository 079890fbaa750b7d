"""`cancel --nonce` fails with "too late" for a payment that has paid nothing, and never can.

It is the way to settle an unknown outcome, and "succeeds if nothing with that nonce can take effect any
more". But `run` in crates/cli/src/commands/cancel.rs takes every other end than its own kind of cancel for a
payment.

1. The payment has failed for good. The command exits with an error, as for one that was made.
2. A cancel that names its own nonce has stopped the payment. The command says that "it is too late", and that
   the transaction "succeeded". `paid_nothing` in send/named.rs makes the same mistake.

With --control both were stopped by a cancel with a nonce of its own.
"""

from harness.case import CONTROL, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net()
payer, shop = Account(net), net.deploy(module('(func (export "buy") unreachable)'))
first = payer.sign(cancel(7), 1) if CONTROL else payer.sign(call(shop, "buy", value=5 * COIN), 7)
second = payer.sign(cancel(8), 2 if CONTROL else 8)
assert all(net.ended(it)["final"] for it in payer.post([first, second])) and net.balance(shop) == 0
errors = sum(net.run("cancel", "--nonce", nonce).returncode != 0 for nonce in (7, 8))
verdict(
    errors, f"{errors} of 2 nonces that paid nothing are reported as too late", "both are settled as unpaid"
)
