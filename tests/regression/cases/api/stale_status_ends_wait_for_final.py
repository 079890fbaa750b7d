"""Behind a balancer, `import` and `move`, run again, report success for what is not final.

Two of five producers are cut off, so blocks are confirmed and none is final. Each change is made with `--wait
confirmed`, and run again with the default `--wait final` to make sure of it. The command then waits until the
final height has reached the confirmed one, and takes both from `/v1/status`. Any node serves that, however
stale, and at a cut-off node the two are equal. So it exits 0 at once. With --control nginx has only the
producers that are connected, and the commands do not claim it.
"""

import json

from harness.addresses import sheet, someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.loopback import http

net = Cluster(5, block_time="500ms")
ann, bob = ("ann", someone("ann"), 10), ("bob", someone("bob"), 30)
treasury = net.treasury(sheet([ann]))["treasury"]
net.cut(pair for a in (0, 1, 2) for b in (3, 4) for pair in ((a, b), (b, a)))
wait_for(lambda: all(net.get("/v1/status", i)["stale"] for i in (3, 4)))
api = balancer(f"{net.host(i)}:{net.port}" for i in range(3 if CONTROL else 5))
changes: list[tuple[object, ...]] = [
    ("import", treasury, sheet([ann, bob]), "--yes"),
    ("move", treasury, "ann", someone("new key")),
]
claimed = []
for words in changes:
    net.json("treasury", *words, "--wait", "confirmed")
    for _ in range(2 if CONTROL else 8):
        again = net.attempt("--json", "treasury", *words, "--timeout", "8s", api=api)
        said = json.loads(again.stdout).get("decision") if again.returncode == 0 else again.stderr
        say(words[0], "again: exit", again.returncode, said.strip()[-120:])
        if again.returncode == 0:
            claimed.append(words[0])
            break
        # Another client's request, which moves the balancer's turn.
        http(api + "/v1/status")
status = net.get("/v1/status")
say("confirmed", status["confirmed_height"], "final", status["final_height"])
paid = net.get(f"/v1/blocks/{status['final_height'] + 1}?at=confirmed")
assert paid["final"] is False, paid
verdict(claimed, f"{claimed} said `already_done` under --wait final, with nothing final", "none claimed it")
