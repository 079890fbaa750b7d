"""The backup of a stopped node ends at damage in its last log file, and still succeeds.

With --control there is no damage.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

net = Net(4, block_time="200ms")
assert net.reach(80)
paid = net.json("transfer", someone("shop"), 5)["ended_height"]
net.kill(0)
if not CONTROL:
    with open(net.files(0, "blocks-*")[-1], "r+b") as log:
        log.write(bytes(4096))
made = net.run("--json", "backup", "--home", net.home(0), WORK / "backup")
assert not (CONTROL and made.returncode)
say("a payment was final in block", paid)
verdict(
    made.returncode == 0 and json.loads(made.stdout)["final_height"] < paid,
    "the backup exits 0 without a final payment",
    "the backup holds it, or fails",
)
