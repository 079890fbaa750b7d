"""In a halt, a cancel that was handed over stands by once its keeper has restarted, and loses.

Four producers, two of them down. Producer 0 accepts a transfer, and producer 1 its cancel. Producer 1 is
stopped cleanly, and hands the cancel to producer 0. That one is restarted, and the other two return. Producer
0 has the cancel on its disk and in its pool, and yet sends only the transfer: `take_back` in
replica/src/pool/inbox/mod.rs lets all that is kept stand by, where `consider` excepts cancels (F196).

With --control producer 0 is not restarted.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4, block_time="2s")
payer = Account(net, 10**9)
payment = payer.sign(transfer(someone("payee"), 1000))
undo = payer.sign(cancel(payment[1]["nonce"]))
net.kill(2, 3)
time.sleep(7)
assert submit(net, 0, [payment]) and submit(net, 1, [undo])
time.sleep(2)
net.stop(1)
if not CONTROL:
    net.stop(0)
    net.start(0)
time.sleep(3)
say("pending at producer 0:", net.get("/v1/status")["pending"])
net.start(2)
net.start(3)
paid, undone = net.ended(payment[0], 30), net.ended(undo[0], 30)
say(
    f"The transfer {paid['status']} in block {paid['ended_height']},",
    f"and its cancel {undone['status']} in block {undone['ended_height']}",
)
verdict(paid["status"] == "succeeded", "the cancelled transfer was paid", "the cancel won")
