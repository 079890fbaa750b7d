"""A node answers a list of transfers with 503 `not_ready` and no verdicts, though it has stored them, and
they are all paid.

Each list has 20 new transfers, which are sent once only, and one resend of a transfer that is already final.
The lists flow to a node that was cut off for 12 s. It syncs the new transfers to its inbox, and meanwhile
learns that it is behind. The look-up that would turn the resend's refusal into `known` now fails, and that
error replaces the whole answer (hand_over in crates/http/src/submit.rs). The same 503 otherwise means
that nothing was taken, and the Rust client counts it so.

The node's disk takes 100 ms for a sync, which only widens the moment. On a fast disk about one waking in ten
from a pause shows it. With --control the lists hold no resend.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import encode, someone
from harness.case import CONTROL, say, until, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http
from harness.signing import Account, transfer

net = Cluster(4, 1, settings=["chain.archive=false"])
payer = Account(net)
old = payer.sign(transfer(someone("old"), 1))
payer.post([old])
delay_syncs(net, 4, 0.1, "exit")
time.sleep(2)
refused: dict[str, object] = {}


def send(deadline: float, before: int) -> None:
    while time.time() < deadline and len(refused) == before:
        payee = encode(os.urandom(32))
        signed = [payer.sign(transfer(payee, 1)) for _ in range(20)] + [old] * (not CONTROL)
        answer = http(net.api(4) + "/v1/transactions", [it for _, it in signed], 30)
        if answer[0] in (429, 503):
            refused[payee] = answer


for _ in range(4):
    net.isolate(4)
    time.sleep(12)
    with ThreadPoolExecutor(8) as threads:
        for _ in range(8):
            threads.submit(send, time.time() + 15, len(refused))
        time.sleep(0.5)
        net.cut([])
    assert net.ready(4, 60) == "ready"
    net.reach(net.height() + 10)
    until(lambda: not net.get("/v1/status", 4).get("pending"), 30)
    paid = {payee: balance for payee in refused if (balance := net.balance(payee))}
    say(f"{len(refused)} lists were refused whole so far, and {len(paid)} of those were paid")
    if paid:
        say("the only answer that one of them got:", refused[next(iter(paid))])
        verdict(True, f"{sum(paid.values())} transfers were refused, were never sent again, and are final")
verdict(False, "nothing that was refused was paid")
