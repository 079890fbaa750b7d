"""A partition heals link by link, and a cancel loses though half of the producers have had it for seconds.

Producers 0 and 1 are cut off. A follower of producer 2 takes a payment, and producer 3 its cancel, which
it sends to 2. Producer 3 is the last to reach 0 and 1 again, so if one of those leads first it pays. That is
a matter of whose turn it is, so the halt begins after each producer's block in turn. With --control producer
2 takes the cancel.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.signing import Account, cancel, submit, transfer

net = Cluster(4, 1, block_time="1s")
payer = Account(net, 10**9)


def both_ways(*pairs: tuple[int, int]) -> list[tuple[int, int]]:
    return [it for a, b in pairs for it in ((a, b), (b, a))]


def cancel_loses(last_leader: int) -> bool:
    follower = both_ways((4, 0), (4, 1), (4, 3))
    net.cut(follower)
    assert all(net.whole(it) for it in range(5))
    wait_for(lambda: net.block(net.height(2), 2)[1]["producer"] == last_leader, 30)
    net.cut(follower + both_ways((0, 1), (0, 2), (0, 3), (1, 2), (1, 3)))
    time.sleep(4)
    payment = payer.sign(transfer(someone("payee"), 1))
    assert submit(net, 4, [payment])
    assert submit(net, 2 if CONTROL else 3, [payer.sign(cancel(payment[1]["nonce"]))])
    time.sleep(3)
    net.cut(follower + both_ways((0, 3), (1, 3)))
    say("the payment has", status := net.ended(payment[0], 40)["status"])
    assert status in ("failed", "succeeded")
    return bool(status == "succeeded")


verdict(any(cancel_loses(it) for it in range(4)), "the cancel lost", "the cancel won")
