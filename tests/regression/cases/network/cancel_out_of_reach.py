"""A cancel loses to a later block if its node reaches no other producer until that block is made.

Producer 1 has a payment on its disk. Producer 0 takes the cancel while it runs alone, and is paused before
the others come back. With --control it is not paused.
"""

import signal
import time

from harness.addresses import someone
from harness.case import CONTROL, until, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4)
payer, payee = Account(net, 10**9), someone("payee")
net.kill(2, 3)
time.sleep(4)
(payment,) = submit(net, 1, [payer.sign(transfer(payee, 1))])
net.kill(1)
assert submit(net, 0, [payer.sign(cancel(0))])
if not CONTROL:
    net.signal(signal.SIGSTOP, 0)
net.start(1)
time.sleep(3)
net.start(2)
net.start(3)


def ending() -> object:
    status = net.get(f"/v1/transactions/{payment}", 1).get("status")
    return status in ("succeeded", "failed") and status


status = until(ending, 60)
assert status
verdict(status == "succeeded", "the cancel lost", "the cancel won")
