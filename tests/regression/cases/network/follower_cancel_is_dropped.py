"""A follower accepts a cancel, its producer drops it in silence, and a later block makes the payment.

Four producers and a follower, with 2 s blocks and no fault. Just after a block another key gives each
producer as many cancels as it takes, of nonces that it never used. A payer sends a transfer through each
producer, and cancels them through the follower, which holds few cancels and so answers `accepted`. Its
producer judges forwarded cancels by `would_be_late` (replica/src/pool/inbox/admit.rs) and refuses them,
which nobody is told. The follower sends them again only after three blocks.

--full uses the default size of blocks. With --control the other key sends one cancel to each producer.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

UNITS = 5_000_000 if "--full" in sys.argv else 500_000
UP = range(4)
net = Net(4, 1, block_time="2s", sets=[f"ordinary_units={UNITS}"])
payer, other = Account(net, 10**9), Account(net, 10**9)
lost = tried = 0
for _ in range(3):
    share = 1 if CONTROL else UNITS // 210 // len(UP)
    crowds = [[other.sign(cancel(10**9 + next(other.nonces))) for _ in range(share)] for _ in UP]
    payments = [payer.sign(transfer(someone("payee"), 1000)) for _ in UP]
    undos = [payer.sign(cancel(it["nonce"])) for _, it in payments]
    before = net.height()
    wait_for(lambda: net.height() > before)  # noqa: B023
    for node in UP:
        assert submit(net, node, [payments[node]])
        for first in range(0, share, 2000):
            submit(net, node, crowds[node][first : first + 2000])
    time.sleep(0.4)
    assert len(submit(net, 4, undos)) == len(undos)
    accepted = time.time()
    for payment, undo in zip(payments, undos, strict=True):
        paid, undone = net.ended(payment[0], 40), net.ended(undo[0], 40)
        ahead = net.block(paid["ended_height"])[1]["time"] / 1000 - accepted
        say(
            f"the transfer {paid['status']} in block {paid['ended_height']}, dated {ahead:.1f} s after its",
            f"cancel was accepted. That {undone['status']} in block {undone['ended_height']}",
        )
        tried += ahead > 0.5
        lost += ahead > 0.5 and paid["status"] == "succeeded"
    wait_for(lambda: all(net.get("/v1/status", i)["pending"] == 0 for i in range(5)))
if not tried:
    broken("no cancel was in time")
verdict(lost, f"{lost} of {tried} cancelled transfers were paid", "every cancel won")
