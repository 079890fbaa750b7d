"""Followers accept more cancels than their producer takes, so it drops one and makes the payment.

One producer and 23 followers, with 10 s blocks. Just after a block a stranger gives most followers
as many cancels as they take. A payer sends a transfer to the producer, and cancels it through another one.
The producer holds all the cancels that it can by then. The follower may refuse the cancel as `busy`, but
if it accepts it, the cancel must win. Every cancel of the stranger that was accepted must end too.

With --control the stranger sends one cancel to each.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.loopback import http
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
others = [id for node, crowd in enumerate(crowds, 1) for id in submit(net, node, crowd)]
say(len(others), "other cancels are accepted")
wait_for(lambda: net.get("/v1/status")["pending"] >= min(len(others), 4 * UNITS / 233))
# A follower that relays the others' cancels would refuse it.
idle = min(range(FILLED + 1, FOLLOWERS + 1), key=lambda it: net.get("/v1/status", it)["pending"])
assert submit(net, 0, [payment])
(answer,) = http(net.api(idle) + "/v1/transactions", [undo[1]])[1]["transactions"]
is_refused = (answer["verdict"], answer.get("code")) == ("refused", "busy")
assert answer["verdict"] == "accepted" or (is_refused and not CONTROL), answer
time.sleep(1)
if net.height() != before + 1:
    broken("the cancel was not in time")
is_lost = net.ended(payment[0], 40)["status"] == "succeeded" and not is_refused
assert is_lost or all(net.ended(id, 120)["status"] == "succeeded" for id in others)
verdict(is_lost, "the cancelled transfer was paid", "the cancel was refused" if is_refused else "it won")
