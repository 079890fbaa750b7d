"""One node's link loses every full-size packet that it sends, as a tunnel with a wrong MTU does.

Votes are small, so it stays ready and /v1/health gives 200. But what it accepts in bulk never leaves it, and
a client that was given a sound node too never moves there. Its log names no cause. It is a producer, or with
--follower a follower. It runs in a network of its own.
"""

import subprocess
import sys
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, say, sh, until, verdict
from harness.net import Net

USER = "4242"
sh(*["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "1500", "gso_max_segs", "1"])
net = Net(producers=4, followers=int("--follower" in sys.argv), block_time="1s", start=False)
ill = net.count - 1
for folder in (WORK, net.dir.parent, net.dir):
    folder.chmod(0o755)
sh("chown", "-R", USER, net.home(ill))
for i in range(ill):
    net.start(i)
# Its packets are known by their user. The capability lets that user reach the binary wherever it lies.
net.start(ill, "setpriv", "--reuid", USER, "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")
assert all(net.ready(i) == "ready" for i in range(net.count))
rows = [(f"m{i}", someone(f"m{i}"), 1) for i in range(200)]
treasury = net.treasury(sheet(rows[:100]))["treasury"]

RULES = f"""table inet tunnel {{
    chain leaving {{
        type filter hook output priority 0
        meta skuid {USER} tcp sport != {net.port + 2 * ill} meta length > 1420 meta mark set 1
    }}
    chain arriving {{ type filter hook input priority 0; meta mark 1 drop; }}
}}"""
if not CONTROL:
    subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)

deadline = time.time() + 45
done = net.run("treasury", "import", treasury, sheet(rows), "--yes", "--timeout", "45s", api=net.api(ill, 0))
# The client may move to the sound node before the other has found the cause. Both have the same 45 s.
is_named = CONTROL or until(
    lambda: any("MTU" in net.whole_log(i) for i in range(net.count)), deadline - time.time()
)
say(net.states(), net.log(ill, 3))
verdict(done.returncode or not is_named, "the import did not land, or no log says why", "the import landed")
