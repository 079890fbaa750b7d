"""`status ID` calls a transaction unknown that was final before the command began.

The fix of F283 asks again, with an age, when a reply is old and unmarked. But it looks only at replies that
succeed, so a 404 is believed. nginx has one follower that has long been cut off, which answers the command's
first request, and one that has only just been. With --control the first follower is sound.
"""

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, verdict, wait_for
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
paid = net.json("transfer", someone("payee"), 5)
assert paid["final"]
# Other clients' requests, after which it is the first follower's turn.
wait_for(lambda: http(api + "/v1/status")[1]["producer"] == 0)
said = net.run("status", paid["id"], api=api)
is_denied = "is unknown" in said.stderr and "out of date" not in said.stderr
assert is_denied or said.returncode == 0
verdict(is_denied, "`status` calls a final payment unknown, with no warning", "it shows the payment")
