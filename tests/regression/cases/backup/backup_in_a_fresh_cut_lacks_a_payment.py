"""`backup` of a follower that has just lost its link exits 0 and says "current", but lacks a final payment.

The chain has the default 2 s blocks. A follower, which docs/tasks/backups.md recommends for backups, loses
its link. A payment becomes final, and the operator then backs the follower up, as one does after a payout.
The command succeeds with no warning, its JSON has `"current": true`, and `backup verify` accepts the copy.
Every disk is lost, and the chain that is restored from that backup lacks the payment.

The promise is D5: `backup` of a running node saves every block that was final when it began, or fails
(docs/reference/backups.md). The cause is `standing` in cli/src/commands/backup.rs. Without --api it takes
`!status.stale` for "has every final block", but a node stays current for three block times. It never demands
that the node be no older than the command's start, as docs/reference/api.md tells programs to (`max_age_ms`).
F198's fix covers only a node that has been cut off for longer. With --control the link stays up.
"""

import json
import subprocess

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, say, until, verdict
from harness.faults import as_group, nft
from harness.operating import lose_disks
from harness.operators import Operators
from harness.runbook import restart

net, ann, folder = Operators(4, 1, "2s", start=False), someone("ann"), WORK / "backup"
for i in range(net.count):
    net.start(i, *as_group(i))
assert net.reach(3, 4) and net.ready(4) == "ready"
if not CONTROL:
    peers = ",".join(str(net.port + 2 * i + 1) for i in range(net.count))
    nft([f"meta skgid 40004 tcp dport {{ {peers} }} drop", f"tcp dport {net.port + 9} drop"])
paid = net.json("transfer", ann, 5)
assert paid["final"]
say("the payment is final in block", paid["ended_height"])

# As the manual prints it, with no --api.
words = [BINARY, "--json", "backup", "--home", net.home(4), folder]
done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
say("backup exits with", done.returncode, done.stderr, " ".join(done.stdout.split()))
if done.returncode != 0 or not json.loads(done.stdout)["current"]:
    assert not CONTROL
    verdict(False, "", "the backup fails, or says that it may be old")
assert net.run("backup", "verify", folder).returncode == 0

lose_disks(net)
nft([])
net.restore(0, folder)
restart(net, range(4))
assert net.ready(0, 60) == "ready"
until(lambda: net.balance(ann), 5)
verdict(
    net.balance(ann) == 0,
    "a backup that was called current lacks a payment that was final before it began",
    "the backup has the payment",
)
