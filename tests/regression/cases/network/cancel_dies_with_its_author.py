"""A cancel loses though the producer that holds its target has had it for seconds, and stays up.

In a halt producer 1 takes a payment and producer 0 its cancel, and each gets the other's batch. Producer 0
then dies, and 2 and 3 return. Producer 1 sends them only its own batches, so if one of them leads first it
pays. That is a matter of whose turn it is, so the halt begins after each producer's block in turn. With
--control producer 0 stays up.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer


def cancel_loses(last_leader: int) -> bool:
    net = Net(4, block_time="1s")
    payer = Account(net, 10**9)
    wait_for(lambda: net.block(net.height())[1]["producer"] == last_leader, 30)
    net.kill(2, 3)
    time.sleep(4)
    (payment,) = submit(net, 1, [payer.sign(transfer(someone("payee"), 1))])
    time.sleep(1)
    before = net.metrics(1)["held_batch_bytes"]
    assert submit(net, 0, [payer.sign(cancel(0))])
    time.sleep(4)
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


verdict(any(cancel_loses(it) for it in range(4)), "the cancel lost", "the cancel won")
