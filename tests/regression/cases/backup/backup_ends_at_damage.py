"""`backup` of a running, current node exits 0 without final blocks, if its last log file is damaged.

The first sector of that file has become zeros. docs/internals/storage.md says that the copy "holds every
block that was final when the command began, or the command fails", and that a damaged block is fetched again.
But the command takes its last height from the damaged copy, and never compares it with what the node has
said. It reports `current`, and ends at the checkpoint. After a restore from it, a payment that was final
before the backup began is gone.

With --tail the last sectors are damaged instead. With --control none is.
"""

import json
import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net, payee = Operators(4, block_time="400ms"), someone("payee")
assert net.reach(80)
paid = net.json("transfer", payee, 5)
wait_for(lambda: net.height() >= paid["height"])
file = net.files(0, "blocks-*")[-1]
size = file.stat().st_size
if not CONTROL:
    with open(file, "r+b") as log:
        log.seek((size - 4096) * ("--tail" in sys.argv))
        log.write(bytes(4096))
say("a payment is final in block", paid["height"], "and the node's final height is", net.height())
made = net.run("--json", "backup", "--home", net.home(0), WORK / "backup")
if made.returncode:
    verdict(False, "the backup failed, and said so")
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(0) / "data")
restart(net, range(4))
assert net.ready(0, 60) == "ready"
say("after the restore the payee has", net.get(f"/v1/accounts/{payee}").get("balance"))
verdict(
    json.loads(made.stdout)["final_height"] < paid["height"],
    "the backup exits 0 without blocks that were final when it began",
    "the backup holds them",
)
