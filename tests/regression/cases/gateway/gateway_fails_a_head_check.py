"""A gateway answers HEAD on its health route with 404, so a balancer or a monitor that asks that way finds it
dead.

A node answers the same request with 200, and HTTP demands HEAD wherever there is GET. With --control it asks
with GET.

Promise: docs/tasks/operator.md, have a load balancer "check /v1/health?at=confirmed".
docs/reference/gateway.md, "it has a node's routes and replies". Cause: crates/gateway/src/request.rs,
Asked::find, looks HEAD up as a method of its own.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.fronts import Gateway, link

coop, statuses = Coop(), []
for port in coop.net.port, Gateway(coop).port:
    own = link(port, "127.0.0.1", is_secure=False)
    own.request("GET" if CONTROL else "HEAD", "/v1/health?at=confirmed")
    statuses.append(own.getresponse().status)
say("the node and the gateway answer", statuses)
assert statuses[0] == 200
verdict(statuses[1] != 200, f"a sound gateway's health is {statuses[1]}", "the gateway is found healthy")
