"""A cancel that a follower takes after every running producer has restarted in a halt reaches none of them.

A producer has a payment on its disk. The follower takes the cancel, and is paused 15 s later, so that the end
of the halt is no race. With --control no producer is restarted in the halt.
"""

import signal
import time

from harness.addresses import someone
from harness.case import CONTROL, until, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4, 1)
payer, payee = Account(net, 10**9), someone("payee")
net.kill(2, 3)
time.sleep(4)
(payment,) = submit(net, 0, [payer.sign(transfer(payee, 1))])
if not CONTROL:
    net.kill(0, 1)
    net.start(0)
    net.start(1)
assert submit(net, 4, [payer.sign(cancel(0))])
time.sleep(15)
net.signal(signal.SIGSTOP, 4)
net.start(2)
net.start(3)
assert until(lambda: net.status(payment) in ("succeeded", "failed"), 60)
verdict(net.status(payment) == "succeeded", "the cancel lost", "the cancel won")
