"""In a halt, followers past a node's 64 guests still find no way up, and their cancels lose.

Seventy followers with addresses and default settings have producer 0 as their seed. Three producers die, and
producer 0 is down for a moment too. Each follower accepts a cancel of a payment that producer 0 holds, and is
restarted. Producer 0 takes 64 guests, each of which has room for 64 more. But a full node names only those
that it feeds, so the last six never hear of them.

With --control there are sixty followers.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.signing import Account, cancel, store, submit, transfer

COUNT = 60 if CONTROL else 70
net, followers = Changing(4, COUNT, "2s", start=False), range(4, 4 + COUNT)
for i in followers:
    net.set_seeds(i, 0)
net.up()
payer, payee = Account(net, 10**9), net.payee("payee")
time.sleep(3)
net.kill(1, 2, 3)
time.sleep(5)
payments = store(net, 0, [payer.sign(transfer(payee, 1_000)) for _ in followers])
assert len(payments) == COUNT
net.kill(0)
for nonce, i in enumerate(followers):
    assert submit(net, i, [payer.sign(cancel(nonce))])
net.kill(*followers)
for i in (0, *followers):
    net.start(i)
time.sleep(25)
stuck = 2 * COUNT - net.get("/v1/status")["pending"]
say("links:", [net.get("/v1/status", i).get("peers") for i in (0, *followers)])
for i in (1, 2, 3):
    net.start(i)
made = [net.ended(it, 60)["status"] for it in payments].count("succeeded")
verdict(stuck or made, f"{stuck} cancels reached no producer in 25 s, and {made} payments were made")
