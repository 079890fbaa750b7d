"""`transfer` reports a payment as final, and `balance` through any other producer then shows it unpaid,
unmarked, for as long as finality stands still.

Five producers, of which one is down, so all four others are needed for finality. One has a slow disk (300 ms
a sync), and so votes last. Its outgoing packets are dropped from a moment between its confirm vote and its
finalize vote. It has the others' finalize votes and its own, and tells its client that the payment is final.
The three others are a majority, so they stay current and healthy. Each has voted to finalize that block, and
so knows that it may be final, but a word (Reach in replica/src/replica/freshness.rs) names only
certificates. Their default reads lack the payment even with `max_age_ms=0`. A read is to see the payment
before it through any node.

With --control the link is cut a second after the payment is final.
"""

import json
import os
import subprocess
import time

from harness.addresses import someone
from harness.case import CONTROL, say, spawn, verdict
from harness.cluster import Cluster
from harness.faults import delay_syncs
from harness.loopback import http

net = Cluster(5, block_time="2s")
time.sleep(3)
net.kill(4)
delay_syncs(net, 0, 0.3, "exit")
time.sleep(3)
for delay in (0.75, 0.45, 0.9, 0.6, 1.05, 0.3, 1.2, 0.75, 0.45, 0.6)[: 2 if CONTROL else None]:
    payee = someone(os.urandom(8).hex())
    command = spawn(
        *net.command("--json", "transfer", payee, 5, "--timeout", "40s"),
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    for _ in range(3000):
        if net.get(f"/v1/accounts/{payee}?at=confirmed", 1).get("balance", "0") != "0":
            break
        time.sleep(0.01)
    if CONTROL:
        command.wait()
    time.sleep(1 if CONTROL else delay)
    net.cut((0, i) for i in range(1, 5))
    time.sleep(2)
    if command.poll() == 0:
        paid = json.loads(command.communicate()[0])
        say("`transfer` says", {name: paid[name] for name in ("status", "final", "ended_height")})
        if net.balance(payee) and net.get("/v1/status", 1)["final_height"] < paid["ended_height"]:
            time.sleep(20)
            replies = [net.get(f"/v1/accounts/{payee}?max_age_ms=0", i) for i in (1, 2, 3)]
            say(
                "22 s later the others' health is",
                [http(net.api(i) + "/v1/health")[0] for i in (1, 2, 3)],
                "and they say",
                *replies,
            )
            status = net.get(f"/v1/transactions/{paid['id']}", 1)
            block = http(f"{net.api(1)}/v1/blocks/{paid['ended_height']}")
            say("of the payment and its block they say", status, block)
            if (status.get("final") is False and not status.get("stale")) or block[0] == 404:
                verdict(True, "its finality is missing from later reads that are not marked stale")
            shown = net.run("--json", "balance", payee, api=net.api(1, 2, 3))
            if shown.returncode == 0 and all(
                it.get("balance") == "0" and not it.get("stale") for it in replies
            ):
                verdict(
                    True,
                    "a final payment is missing from later reads that are not marked stale",
                )
    else:
        say(f"a cut after {delay} s came too early")
    net.cut([])
    command.wait()
    net.ready(0)
    time.sleep(2)
verdict(False, "every read showed the payment before it")
