"""Both clients give a lagging node's old producers, price and proposals as those of now, and a command
decides by them.

A producer's proposal is final. `chain approve` through a follower that is cut off says that no such proposal
is open, and `chain show --json` gives its old state with no mark. A TypeScript client that has seen the
change in effect gets the old price from `chain()` next, through a balancer. With --control the follower is
not cut off.
"""

import json

from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.cluster import Cluster
from harness.scripting import in_node

net = Cluster(2, 1)
keys = [net.home(i) / "key.json" for i in range(2)]
front = balancer([net.api(i)[7:] for i in (0, 2)])
if not CONTROL:
    net.isolate(2)
    wait_for(lambda: not net.get("/v1/status", 2)["ready"])
proposal = net.json("chain", "propose", "--set", "unit_price=7", key=keys[0])["proposal"]
assert net.reach(net.height() + 3)
through_follower = net.run("chain", "approve", proposal, "--timeout", "5s", key=keys[1], api=net.api(2))
net.json("chain", "approve", proposal, key=keys[1])
wait_for(lambda: net.get("/v1/chain")["epoch"] == 1)
assert net.reach(net.height() + 3)

shown = net.attempt("--json", "chain", "show", api=net.api(2))
old = json.loads(shown.stdout) if shown.returncode == 0 else {}
say("`chain show --json` gives", {it: old.get(it) for it in ("height", "epoch", "stale")}, shown.stderr)
prices = in_node(
    """const client = new Client(api), prices = [];
    for (let i = 0; i < 6; i++) prices.push(Number((await client.chain()).params.unit_price));
    return prices;""",
    api=front,
)
wrong = {
    "`chain approve` denies a final proposal": "no such proposal" in through_follower.stderr,
    "`chain show --json` is old and unmarked": old.get("epoch") == 0 and not old.get("stale"),
    f"one client's `chain()` gives the prices {prices}": set(prices) != {7},
}
verdict(any(wrong.values()), "; ".join(it for it in wrong if wrong[it]), "every answer was of now")
