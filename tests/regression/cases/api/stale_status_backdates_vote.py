"""Behind a round-robin balancer, a vote is dated by a node that is behind, and an earlier vote replaces it.

The date is held within two slots of the latest block in `/v1/status`. That route is served by any node,
however stale, and the command does not look at `stale` or at the height. Follower 2 went down 12 s ago, and
has restarted with no link yet. The member's `yes` is held by follower 1, which is cut off. Their later `no`
goes through nginx, gets follower 2's time, and is reported final. Follower 1's link returns, and `yes`
replaces it. Every clock is right, and no reply is slow. With --control nginx has only the producer.
"""

import time

from harness.addresses import sheet
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.net import ballot

link = Laggard(block_time="1s")
net = link.net
assert net.ready(net.join(link.port)) == "ready"
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
time.sleep(2)
net.stop(2)
time.sleep(12)
held = net.run(*ballot(treasury, "vote", "agm", "yes", "--timeout", "3s"), key=key, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the vote"
# Only so does a follower with no link show what its disk has.
net.options = ["--serve-stale"]
net.start(2)
wait_for(lambda: net.get("/v1/status", 2).get("confirmed"))
say("the nodes are", net.states())
api = balancer(f"127.0.0.1:{net.port + 2 * i}" for i in ([0] if CONTROL else [0, 2]))
assert net.run(*ballot(treasury, "vote", "agm", "no"), key=key, api=api).returncode == 0
link.cut = False
assert net.ready(1) == "ready"
time.sleep(8)
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", tally)
verdict(
    tally["yes"] == "1", "the earlier vote replaced the latest, which was final", "the latest vote stands"
)
