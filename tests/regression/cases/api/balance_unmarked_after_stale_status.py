"""`balance` shows, unmarked, a balance that lacks a payment which was final before the command began.

If the command's first request, `/v1/status`, is stale, it stops demanding an age, and counts on each reply
being marked. But a node marks nothing while it is within the window, though it may be seconds behind. Here
nginx has one follower that has long been cut off, and one that has only just been. One node that recovers
between the two requests does the same. With --control the first follower is sound.
"""

import json

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.loopback import http

net = Cluster(1, 2, block_time="2s")
api = balancer(f"{net.host(i)}:{net.port}" for i in (1, 2, 0))


def cut_off(*nodes: int) -> None:
    net.cut(pair for a in nodes for b in range(3) if a != b for pair in ((a, b), (b, a)))


if not CONTROL:
    cut_off(1)
    wait_for(lambda: net.get("/v1/status", 1)["stale"])
cut_off(*((2,) if CONTROL else (1, 2)))
payee = someone("payee")
say("the payment is final in block", net.json("transfer", payee, 5)["ended_height"])
lacking = 0
for _ in range(2):
    # Other clients' requests, after which it is the first follower's turn.
    wait_for(lambda: http(api + "/v1/status")[1]["producer"] == 0)
    shown = net.attempt("--json", "balance", payee, api=api)
    say((shown.stdout or shown.stderr).strip())
    reply = json.loads(shown.stdout or "{}")
    lacking += reply.get("balance") == "0" and not reply.get("stale")
verdict(lacking, "`balance` lacks a final payment, and is not marked stale", "each had it or was marked")
