"""One producer with a fast clock turns away every transaction that has an expiry, although it knows and keeps
the others' time.

Its clock is an hour fast. It votes and is current, yet a transfer that expires in ten minutes gets "its time
is up" for as long as it is sent. A wrong minority is to delay nobody, and a refusal to name its true cause.
--control leaves the clock right.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.faults import set_clock, with_clock
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, transfer

net = Net(4, start=False)
set_clock(0, 0 if CONTROL else 3600)
for i in range(4):
    net.start(i, *with_clock(i))
assert all(net.ready(i) == "ready" for i in range(4))
signer = Account(net, 10**15)
_, signed = signer.sign(transfer(someone("payee"), 1), expires=int(time.time() + 600) * 1000)
taken = until(lambda: http(net.api(0) + "/v1/transactions", signed)[0] == 200, 10)
say("voting:", net.metrics()["voting"], "; the answer:", http(net.api(0) + "/v1/transactions", signed))
verdict(not taken, f"a transfer with ten minutes left was {'taken' if taken else 'refused for 10 s'}")
