"""While finality is in doubt, a status that demands `max_age_ms=0` gets an answer that is 11 s old.

It is the story of F75: of five producers one is down, and producer 0 is cut off just before its finalize vote
leaves, so a payment is final there alone. The others refuse a balance with `max_age_ms`. But they answer
the payment's status with `final: false`, marked stale, where the demand should be met or refused. They also
run a simulation on that stale state. With --control the status is asked of a network that has healed.
"""

import os
import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http
from harness.modules import SPIN, module
from harness.signing import COIN, Account, submit, transfer

net = Cluster(5, block_time="2s")
payer, contract = Account(net, 100 * COIN), net.deploy(module(SPIN))
net.kill(4)
delay_syncs(net, 0, 0.3, "exit")
time.sleep(3)
for delay in (0.75, 0.9, 0.6, 1.05, 0.45, 1.2, 0.75, 0.85, 0.65):
    payee = someone(os.urandom(8).hex())
    payment = payer.sign(transfer(payee, 5 * COIN))
    path = f"/v1/transactions/{payment[0]}"
    time.sleep(2 - time.time() % 2 + 1.2)
    assert submit(net, 1, [payment])
    time.sleep(2 - time.time() % 2 + delay)
    net.cut((0, i) for i in range(1, 5))
    time.sleep(10)
    if net.get(path).get("final") and "may be final" in str(net.get(f"/v1/accounts/{payee}?max_age_ms=0", 1)):
        if CONTROL:
            net.cut([])
            time.sleep(20)
        status, reply = http(f"{net.api(1)}{path}?max_age_ms=0")
        say("its status:", status, {it: reply.get(it) for it in ("stale", "age_ms", "final")})
        run = http(f"{net.api(1)}/v1/contracts/{contract}/simulate", {"method": "nop", "input": ""})
        say("a simulation:", run[0], "stale" if run[1].get("stale") else "not stale")
        verdict(status == 200 and reply.get("stale"), "a stale answer to max_age_ms=0", "the demand was kept")
    net.cut([])
    net.ready(0)
    time.sleep(4)
broken("no cut came at the right moment")
