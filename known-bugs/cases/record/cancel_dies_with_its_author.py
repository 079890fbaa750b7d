"""A cancel loses though the producer that holds its target has had it for seconds, and stays up.

In a halt producer 1 takes a payment and producer 0 its cancel, and each gets the other's batch. Producer 0
then dies, and 2 and 3 return. Producer 1 sends them only its own batches, so if one of them leads first it
pays. That is a matter of whose turn it is, so it is tried up to 8 times. With --control producer 0 stays
up.
"""

import random
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer


def cancel_loses() -> bool:
    net = Net(4)
    payer = Account(net, 10**9)
    net.kill(2, 3)
    time.sleep(2)
    (payment,) = submit(net, 1, [payer.sign(transfer(someone("payee"), 1))])
    time.sleep(1)
    before = net.metrics(1)["held_batch_bytes"]
    assert submit(net, 0, [payer.sign(cancel(0))])
    time.sleep(random.uniform(4, 6))
    assert net.metrics(1)["held_batch_bytes"] > before, "producer 1 must hold the cancel"
    if not CONTROL:
        net.kill(0)
    net.start(2)
    net.start(3)
    path = f"/v1/transactions/{payment}"
    assert until(lambda: net.get(path, 1).get("status") in ("failed", "succeeded"), 30)
    say("the payment has", status := net.get(path, 1)["status"])
    net.kill(*filter(net.alive, net.nodes))
    return bool(status == "succeeded")


verdict(any(cancel_loses() for _ in range(8)), "the cancel lost", "the cancel won")
