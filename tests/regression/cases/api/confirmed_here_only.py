"""One producer reports a payment as confirmed, and the others' current reads lack it for as long as the fault
lasts.

Four producers. The disk of producer 3 hangs, so it gives its word but casts no vote, and all three others are
needed. Producer 0 has a slow disk (300 ms a sync), and so votes last. Its outgoing packets are dropped
between its prepare vote and its confirm vote. It has three confirm votes, and shows the payment at
`at=confirmed`. The other three are a majority of words, none of which names the block: a word names only
confirm *certificates* (`known` in replica/src/replica/freshness.rs), and freshness.rs assumes that "every
confirmed block is known to a majority". So they stay current, and answer `at=confirmed&max_age_ms=0` without
the payment. It is F75, one level down.

With --control the link is cut a second after the payment is confirmed.
"""

import os
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http
from harness.signing import COIN, Account, submit, transfer

net = Cluster(4, block_time="2s")
payer = Account(net, 100 * COIN)
delay_syncs(net, 0, 0.3, "exit")
delay_syncs(net, 3, 600)
time.sleep(6)
for delay in (0.45, 0.55, 0.35, 0.65, 0.75, 0.45, 0.55, 0.85)[: 2 if CONTROL else None]:
    payee = someone(os.urandom(8).hex())
    path = f"/v1/accounts/{payee}?at=confirmed"
    time.sleep(2.0 - time.time() % 2 + 1.2)
    assert submit(net, 1, [payer.sign(transfer(payee, 5 * COIN))])
    time.sleep(2.0 - time.time() % 2 + delay)
    if CONTROL:
        until(lambda: net.get(path).get("balance", "0") != "0", 10)  # noqa: B023
        time.sleep(1)
    net.cut((0, i) for i in (1, 2, 3))
    time.sleep(1)
    here, there = net.get(path), net.get(path, 1)
    say(f"after a cut at {delay} s, producer 0 says", here, "and producer 1", there)
    if here.get("balance", "0") != "0" and there.get("balance") == "0":
        time.sleep(20)
        replies = [http(f"{net.api(i)}{path}&max_age_ms=0") for i in (1, 2)]
        say("21 s later, to max_age_ms=0, the others say", *replies)
        say(
            "and their status is",
            *({it: net.get("/v1/status", i)[it] for it in ("ready", "stale", "age_ms")} for i in (1, 2)),
        )
        if all(it.get("balance") == "0" and not it.get("stale") for _, it in replies):
            verdict(True, "a confirmed payment is missing from reads that are not marked stale, 21 s later")
    net.cut([])
    time.sleep(8)
verdict(False, "every current read showed the confirmed payment")
