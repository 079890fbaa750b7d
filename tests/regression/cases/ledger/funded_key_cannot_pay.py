"""A follower that is a block behind refuses a key as `cannot_pay` after its funding has become final.

A refusal names its true cause, and this one tells the sender not to retry. With --control the follower has
caught up first.
"""

import json
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.loopback import http
from harness.signing import Account, transfer

link, wrong = Laggard(), 0
net, link.delay = link.net, 0.3
time.sleep(2)
for _ in range(5):
    payer = Account(net, 0)
    net.json("transfer", payer.address, 5)
    if CONTROL:
        time.sleep(1.5)
    status, reply = http(net.api(1) + "/v1/transactions", payer.sign(transfer(someone("shop"), 1000))[1])
    say("the key's 5 coins are final; the follower answers", status, reply)
    wrong += "cannot_pay" in json.dumps(reply)
verdict(wrong > 0, f"{wrong} of 5 funded keys were refused as cannot_pay", "every payment was taken")
