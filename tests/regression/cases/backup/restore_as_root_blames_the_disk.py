"""The node runs as its own user, as under the systemd unit, so its home is closed to all but root. The
operator runs the manual's `restore` as root. It succeeds, but leaves files that the node cannot write. The
node then exits at every start, and advises checking the disk with fsck. With --control the node's user runs
`restore`.
"""

import os
import subprocess

from harness.case import BINARY, CONTROL, WORK, say, sh, verdict
from harness.operating import lose_disks
from harness.operators import Operators

AS_NODE = ["setpriv", "--reuid=40000", "--regid=40000", "--clear-groups", "env", f"TMPDIR={WORK}"]

net = Operators(1)
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net)
sh("chown", "-R", "40000:40000", WORK)
os.chmod(WORK.parent, WORK.parent.stat().st_mode | 0o011)

words = [*AS_NODE * CONTROL, BINARY, "restore", "--home", net.home(0), WORK / "backup"]
done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
say(f"restore exits with {done.returncode}:", done.stderr, done.stdout)
assert done.returncode == 0 or not CONTROL
net.start(0, *AS_NODE, trust_disk=True)
say("the node is", state := net.ready(0, 10), net.log(0))
verdict(
    done.returncode == 0 and state != "ready",
    "a restore that succeeded left a node that cannot start",
    "it did not",
)
