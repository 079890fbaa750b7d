"""A follower whose link has just gone silent answers `max_age_ms=0` with a balance that lacks a final
payment.

`max_age_ms` is met or answered with 503, and 0 "gives all that was confirmed by then". The reply is 200 and
not marked stale. With --control the link works.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.loopback import http

link, wrong = Laggard(), 0
net = link.net
for attempt in range(3):
    payee = someone(str(attempt))
    link.delay = 0 if CONTROL else 4
    net.json("transfer", payee, 5)
    time.sleep(0.7)
    status, reply = http(f"{net.api(1)}/v1/accounts/{payee}?max_age_ms=0")
    say("the payment is final; the follower answers", status, reply)
    wrong += status == 200 and not reply.get("stale") and int(reply["balance"]) == 0
    link.delay = 0
    time.sleep(6)
    net.ready(1)
verdict(
    wrong > 0,
    f"{wrong} of 3 reads with max_age_ms=0 lacked a payment that was final before they were sent",
    "no read lacked the payment",
)
