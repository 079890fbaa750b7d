"""A till whose node is cut off says nothing, and `--once` ends as if all were booked.

The node marks each page `"stale": true`. The till neither reads that nor sends `max_age_ms`, so a customer's
final payment is missing from its books while it reports success. With --control the node is not cut off.
"""

import subprocess
import sys

from harness.addresses import someone
from harness.case import CONTROL, ROOT, WORK, say, verdict, wait_for
from harness.laggard import Laggard

link, shop = Laggard(follower=["chain.archive=true"]), someone("shop")
net = link.net
if not CONTROL:
    link.cut = True
    wait_for(lambda: net.get(f"/v1/accounts/{shop}/history", 1).get("stale"))
net.json("transfer", shop, 5, "--memo", "order-1")
assert net.reach(net.height() + 10)
say("the till's node gives", net.get(f"/v1/accounts/{shop}/history", 1))
words = [shop, "--api", net.api(1), "--books", str(WORK / "till.sqlite"), "--once"]
try:
    done = subprocess.run(
        [sys.executable, ROOT / "examples/till/till.py", *words], capture_output=True, text=True, timeout=10
    )
except subprocess.TimeoutExpired:
    verdict(False, "the till waits for a current node")
verdict(
    done.returncode == 0 and not done.stderr and "order-1" not in done.stdout,
    f"the till exits with {done.returncode}, and has printed {done.stdout + done.stderr!r}",
)
