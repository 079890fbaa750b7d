"""In a halt, followers that can reach a live producer accept cancels, keep them, and the payments are made.

Four producers with default settings feed twelve followers that advertise no address. Three producers die (two
are enough, but less surely). The last one's six places are taken, and in a halt nobody may visit. So some
followers have no way up. A payer sends six transfers to the live producer, and cancels each through another
follower. The producers come back 20 s later, and the cancels then race the first block.

With --control the cancels go through the live producer's own followers.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.net import Net
from harness.signing import Account, cancel, store, submit, transfer

net = Net(4)
for seed in range(12):
    assert net.ready(net.join(net.port + 2 * (seed // 3) + 1)) == "ready"
    time.sleep(1)
payer, payee = Account(net, 10**9), someone("payee")
net.kill(1, 2, 3)
time.sleep(8)
payments = store(net, 0, [payer.sign(transfer(payee, 1_000)) for _ in range(6)])
for nonce in range(6):
    assert submit(net, 4 + nonce % 3 if CONTROL else 10 + nonce, [payer.sign(cancel(nonce))])
time.sleep(20)
stuck = 12 - net.get("/v1/status")["pending"]
net.start(1)
net.start(2)
net.start(3)
made = [net.ended(it, 60)["status"] for it in payments].count("succeeded")
verdict(stuck or made, f"{stuck} of 6 cancels reached no producer in 20 s, and {made} payments were made")
