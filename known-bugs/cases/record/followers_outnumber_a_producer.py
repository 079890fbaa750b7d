"""Followers accept more cancels than their producer takes, so it drops one and makes the payment.

One producer and 23 followers, with 10 s blocks. Just after a block a stranger gives most followers
as many cancels as they take. A payer sends a transfer to the producer, and cancels it through another one.
The producer holds 4 blocks of cancels by then (`would_be_late` in crates/replica/src/inbox/admit.rs).

With --control the stranger sends one cancel to each.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

UNITS, FOLLOWERS, FILLED = 100_000, 23, 19
net = Net(1, FOLLOWERS, block_time="10s", sets=[f"ordinary_units={UNITS}"])
payer = Account(net)
count = 1 if CONTROL else UNITS // 233
crowds = [[payer.sign(cancel(10**9 + next(payer.nonces))) for _ in range(count)] for _ in range(FILLED)]
payment = payer.sign(transfer(someone("payee"), 1000))
undo = payer.sign(cancel(payment[1]["nonce"]))
before = net.height()
wait_for(lambda: net.height() > before)
say(sum(len(submit(net, node, crowd)) for node, crowd in enumerate(crowds, 1)), "other cancels are accepted")
wait_for(lambda: CONTROL or net.get("/v1/status")["pending"] >= 4 * UNITS / 233)
# A follower that relays the others' cancels would refuse it.
idle = min(range(FILLED + 1, FOLLOWERS + 1), key=lambda it: net.get("/v1/status", it)["pending"])
assert submit(net, 0, [payment]) and submit(net, idle, [undo])
time.sleep(1)
if net.height() != before + 1:
    broken("the cancel was not in time")
verdict(
    net.ended(payment[0], 40)["status"] == "succeeded", "the cancelled transfer was paid", "the cancel won"
)
