"""After the chain is restored from a backup, a shop's till silently skips new, final payments.

The till's cursor moves on with every block, even an empty one. The chain loses its disk and is restored by
the manual. No transaction is lost, only empty blocks. The node then takes the cursor, which lies past its
last block, for a good one, so a payment in the blocks before it is never booked. With --control the node only
restarts.
"""

import shutil
import sqlite3
import subprocess
import sys

from harness.addresses import someone
from harness.case import CONTROL, ROOT, WORK, say, verdict
from harness.net import Net

net, shop = Net(), someone("shop")


def till() -> tuple[bool, list[str]]:
    """Whether the till ran without a complaint, and the references that it has booked."""
    words = [shop, "--api", net.api(0), "--books", str(WORK / "till.sqlite"), "--once"]
    try:
        done = subprocess.run(
            [sys.executable, ROOT / "examples/till/till.py", *words], capture_output=True, timeout=20
        )
        is_quiet = done.returncode == 0 and not done.stderr
    except subprocess.TimeoutExpired:
        is_quiet = False
    rows = sqlite3.connect(WORK / "till.sqlite").execute("select reference from payments")
    return is_quiet, [it for (it,) in rows]


net.json("transfer", shop, 5, "--memo", "order-1")
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
assert net.reach(net.height() + 60)
assert till() == (True, ["order-1"])
reached = net.height()
net.kill(0)
if not CONTROL:
    shutil.rmtree(net.home(0) / "data")
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready", net.log(0, 5)
paid = net.json("transfer", shop, 7, "--memo", "order-2")
say(f"the till had read to block {reached}, and order-2 is final in block {paid['ended_height']}")
was_quiet, _ = till()
assert net.reach(reached + 5)
is_quiet, booked = till()
listed = [it["memo"] for it in net.json("history", shop)["entries"]]
verdict(
    was_quiet and is_quiet and booked != listed,
    f"`history` lists {listed}, and the till has booked {booked}",
)
