"""In a halt, a cancel that a follower has accepted loses to a block that is proposed long afterwards.

A payment is sent through a follower and reaches its producer, and two of four producers go down. The follower
leaves its producer, since it hears no majority, so the cancel that it accepts 5 s later goes nowhere. When
the producers return, the first block races the follower's return, and often holds the payment alone. There
are up to eight tries. --control sends the cancel to the producer.
"""

import time

from harness.addresses import someone
from harness.case import BEGAN, CONTROL, say, until, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4, block_time="2s")


def leader() -> int:
    return int(net.get(f"/v1/blocks/{net.height()}")["round"] + 1) % 4


def wait_out_turn(i: int) -> None:
    until(lambda: leader() == i, 20)
    until(lambda: leader() != i, 20)


follower = net.join(net.port + 1)
for tries in range(1, 9):
    assert net.ready(follower) == "ready"
    payer, payee = Account(net, 10**15), someone(f"payee {tries}")
    upstream = next(i for i in range(4) if net.metrics(i)["downstream_peers"])
    # The next round's leader is one of the two that stop, so that nothing is proposed in the halt.
    wait_out_turn(upstream)
    gone = [first := leader(), next(i for i in range(4) if i not in (first, upstream))]
    (paid,) = submit(net, follower, [payer.sign(transfer(payee, 1))])
    time.sleep(0.3)
    for i in gone:
        net.kill(i)
    time.sleep(5)
    assert submit(net, upstream if CONTROL else follower, [payer.sign(cancel(0))])
    accepted = time.time()
    time.sleep(5)
    for i in gone:
        net.start(i)
    assert all(net.ready(i) == "ready" for i in range(5))
    until(lambda: net.get("/v1/status", follower)["pending"] == 0, 30)
    time.sleep(2)
    it = net.get(f"/v1/transactions/{paid}")
    later = it.get("ended_height") and net.get(f"/v1/blocks/{it['ended_height']}")["time"] / 1000 - accepted
    say(
        "the payment:",
        it["status"],
        "in a block proposed",
        f"{later or 0:.1f} s after the cancel was accepted",
    )
    if (lost := it["status"] == "succeeded" and later > 0) or time.time() - BEGAN > 150:
        break
verdict(lost, f"{'a' if lost else 'no'} cancel lost to a block that was proposed after it")
