"""After a state sync a node calls transfers `pending` that succeeded, and were final, long before the height
that it names.

A follower is cut off and takes some transfers. Their sender sends the same bytes to a producer, as the
clients do, and they become final. The follower comes back more than `chain.sync_gap_blocks` behind and
fetches the state. It is then ready and not stale, and its own state shows the nonces used and the money paid.
Yet it answers `pending` with a fee of 0 ("no confirmed block holds it yet"), and `accepted` to a resend. A
status is to be true of its height, and a node that lacks the history is to answer 404 or 410.

With --control the follower keeps the default gap, so it fetches the blocks.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.cluster import Cluster
from harness.loopback import http
from harness.signing import Account, submit, transfer

gap = 1000 if CONTROL else 40
net = Cluster(4, 1, settings=["chain.archive=false", f"chain.sync_gap_blocks={gap}"])
payer = Account(net)
payee = someone("payee")
sent = [payer.sign(transfer(payee, 1)) for _ in range(3000)]
ids = [it[0] for it in sent]
net.isolate(4)
for node in (4, 0):
    say(f"node {node}:", len(submit(net, node, sent)), "of 3000 accepted")
until(lambda: net.height() >= 70 and net.balance(payee) == 3000, 120)
truth = net.get(f"/v1/transactions/{ids[-1]}")
say("a producer says:", {name: truth[name] for name in ("status", "final", "ended_height", "fee")})
net.cut([])
assert net.ready(4, 60) == "ready" or net.ready(4, 30) == "ready"
wrong: list[tuple[float, int, int]] = []
for _ in range(150):
    status, reply = http(net.api(4) + "/v1/outcomes", {"ids": ids})
    pending = [it["id"] for it in reply.get("outcomes", ()) if it and it["status"] == "pending"]
    if status == 200 and not reply.get("stale") and pending:
        if not wrong:
            say(
                "the follower says:",
                {
                    name: it
                    for name, it in net.get(f"/v1/transactions/{pending[-1]}", 4).items()
                    if name in ("status", "final", "height", "fee")
                },
            )
            say("and that the payee has", net.get(f"/v1/accounts/{payee}", 4).get("balance"), "of 3000")
            say(
                "and to a resend:",
                http(net.api(4) + "/v1/transactions", [sent[ids.index(pending[-1])][1]])[1]["transactions"][
                    0
                ]["verdict"],
            )
        wrong.append((time.time(), reply["height"], len(pending)))
    elif status == 200:
        break
    time.sleep(0.1)
say("when, at which block, and how many:", wrong[:1], wrong[-1:])
verdict(wrong, "final transfers were called pending", "no final transfer was called pending")
