"""With `at=confirmed`, a proof and a history lack a final payment, unmarked, even with `max_age_ms=0`.

It is the story of F75: of five producers one is down, and producer 0 is cut off just before its finalize vote
leaves, so a payment is final there alone. The others now refuse reads of the final state, and advise
`at=confirmed`. But `/proof` and `/history` always read the final state, while `guard_state` in
crates/http/src/freshness.rs judges them by the level in the query. So a client that follows the advice
gets a proved balance of 0, and an empty history, as current.

With --control the advice is not followed.
"""

import os
import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http
from harness.signing import COIN, Account, submit, transfer

net = Cluster(5, block_time="2s")
payer = Account(net, 100 * COIN)
net.kill(4)
delay_syncs(net, 0, 0.3, "exit")
time.sleep(3)
for delay in (0.75, 0.9, 0.6, 1.05, 0.45, 1.2, 0.75, 0.85, 0.65):
    payee = someone(os.urandom(8).hex())
    payment, path = payer.sign(transfer(payee, 5 * COIN)), f"/v1/accounts/{payee}"
    time.sleep(2 - time.time() % 2 + 1.2)
    assert submit(net, 1, [payment])
    time.sleep(2 - time.time() % 2 + delay)
    net.cut((0, i) for i in range(1, 5))
    time.sleep(10)
    said = net.get(f"{path}?max_age_ms=0", 1)
    if net.get(f"/v1/transactions/{payment[0]}").get("final") and "may be final" in str(said):
        say("the payment is final at producer 0, and producer 1 says", said)
        query = "?max_age_ms=0" + "&at=confirmed" * (not CONTROL)
        proof, history = (http(f"{net.api(1)}{path}/{it}{query}")[1] for it in ("proof", "history"))
        say("its proof:", str(proof)[:150], "\n          its history:", history)
        shows = proof.get("balance") == "0" and not proof.get("stale")
        verdict(shows, "a current proof lacks a payment that has been final for 10 s", "both were refused")
    net.cut([])
    net.ready(0)
    time.sleep(4)
broken("no cut came at the right moment")
