"""`backup --api NODE` exits 0 with a copy that lacks blocks which were final long before.

The producers restart the chain from an older backup, and a payment becomes final. Step 5 of the runbook says
to make a backup. The operator backs up a running follower that has not joined yet, and names a healthy
producer with --api, as the manual advises. The command compares the two heights, finds the follower far
enough, and saves the discarded timeline. It exits 0, and `verify` accepts the copy. Its only hint is the
sentence that a halted chain's backup gets too: "The node is stopped or not current".

With --stale there is no restart. The follower has been cut off for a hundred blocks, and --api names that
follower itself. Without --api the same command fails, as F198's fix means it to.

The promise is D5: `backup` of a running node saves every block that was final when it began, or fails. The
cause is `standing` in cli/src/commands/backup.rs. It takes the named node's `final.height` as due, and looks
at neither its hash, its timeline nor its age. With --control the follower has joined, or is not cut off.
"""

import json
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.faults import as_group, nft
from harness.operating import lose_disks
from harness.operators import Operators
from harness.runbook import restart

net, is_stale = Operators(4, 1, "100ms", start=False), "--stale" in sys.argv
for i in range(net.count):
    net.start(i, *as_group(i))
assert net.reach(20, 4)
if is_stale and not CONTROL:
    peers = ",".join(str(net.port + 2 * i + 1) for i in range(net.count))
    nft([f"meta skgid 40004 tcp dport {{ {peers} }} drop", f"tcp dport {net.port + 9} drop"])
if not is_stale:
    net.json("backup", "--home", net.home(0), WORK / "nightly")
    assert net.reach(net.height() + 300, 4)
    lose_disks(net, 0, 1, 2, 3)
    net.restore(0, WORK / "nightly")
    restart(net, range(4), followers=[4] * CONTROL)
assert all(net.whole(i) for i in range(4))
height = net.json("transfer", someone("ann"), 5)["ended_height"]
assert net.reach(height + 100)
say("a payment is final in block", height, "and the nodes are", net.states())

folder = WORK / "backup"
done = net.run("backup", "--home", net.home(4), folder, api=net.api(4 if is_stale else 0))
if done.returncode != 0:
    assert not CONTROL
    verdict(False, "", "the backup fails")
assert net.run("backup", "verify", folder).returncode == 0
lose_disks(net)
restored = json.loads(net.run("--json", "restore", "--home", net.home(0), folder).stdout)["final_height"]
verdict(
    restored < height,
    "the backup of a running node exited 0, and lacks a payment that was final long before",
    "the backup has the payment",
)
