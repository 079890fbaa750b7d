"""After a restore with --trust-disk, a follower that kept running serves the lost branch as current and
final.

The producers are restored from backups that are older than the follower's window (four hours under load; here
50 blocks). The documented steps empty `data/` only on nodes that were away. The follower links to them again
and takes their word that it is current, since they are at a lower height than it is. It cannot compare their
final blocks with its own, which it has deleted.

Right: it stops with status 78, or at least is not ready. Wrong: until the new chain reaches its window it
says `ready`, and answers even `max_age_ms=0` with a payment that is gone, and without one that is final.

--control leaves the follower's window at its default, which covers this short chain.
"""

import shutil
import signal
import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.loopback import http
from harness.operators import Operators
from harness.runbook import restart

producers = next((int(it) for it in sys.argv[1:] if it.isdigit()), 4)
net, follower = Operators(producers, 1, "100ms", start=False), producers
if not CONTROL:
    net.set(follower, "keep_blocks", 50)
net.up()
net.reach(10)
for i in range(producers):
    net.json("backup", "--home", net.home(i), net.dir / f"backup{i}")
lost, real = someone("lost"), someone("real")
net.reach(30)
net.json("transfer", lost, 500)
net.reach(530)
# A follower that answers would give the producers its blocks, and no branch would be lost.
net.signal(signal.SIGSTOP, follower)
net.stop(*range(producers))
for i in range(producers):
    shutil.rmtree(net.home(i) / "data")
    shutil.copytree(net.dir / f"backup{i}", net.home(i) / "data")
restart(net, range(producers))
assert net.ready(0) == "ready"
net.json("transfer", real, 700)
net.signal(signal.SIGCONT, follower)
wrong = 0
for _ in range(4):
    time.sleep(5)
    (status, reply), (_, other) = (
        http(f"{net.api(follower)}/v1/accounts/{it}?max_age_ms=0") for it in (real, lost)
    )
    wrong += status == 200 and not reply.get("stale") and reply["balance"] == "0"
    say(
        f"producer 0 is {net.state(0)}, with {net.balance(lost)} and {net.balance(real)}.",
        f"The follower is {net.state(follower)}, with",
        other.get("balance"),
        "and",
        reply.get("balance"),
        "; stale:",
        reply.get("stale", False),
    )
say("the follower's log ends:", net.log(follower, 2))
verdict(
    wrong >= 3,
    "the follower serves the lost branch as current",
    "the follower does not serve the lost branch as current",
)
