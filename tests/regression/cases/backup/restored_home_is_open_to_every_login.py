"""`restore` writes the whole chain into a home that every login can read, and says nothing of it.

A producer's disk is lost. The operator has the usual umask of 022, and follows docs/tasks/recovery.md: they
put the key, the card, the genesis and the settings into an empty home, and restore a backup into it. Another
login of the machine then copies the blocks and the state, and finds a payment's recipient in them. That
lasts until the node first starts, and so for good after a rehearsal. With --control the umask is 077.

Promise: "Homes, backups, links and plans with bank details are closed to other logins" (0e9937c6).
Cause: only `init` and a node's start call `close_to_other_users` on a home (crates/node/src/home.rs), and
backup/restore.rs does not. The fix is incomplete, and did not cause it.
"""

import os
import shutil
import subprocess

from harness.addresses import decode, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.operators import Operators

os.umask(0o077 if CONTROL else 0o022)
net, ann = Operators(1), someone("ann")
for folder in (WORK, net.dir.parent, net.dir):
    folder.chmod(0o755)
WORK.parent.chmod(WORK.parent.stat().st_mode | 0o011)  # The runner closes it.
net.json("transfer", ann, 5)
net.json("backup", "--home", net.home(0), net.dir / "backup")
net.stop()

home = net.dir / "new-home"
home.mkdir()
for name in ("key.json", "card.json", "genesis.json", "settings.toml"):
    shutil.copy(net.home(0) / name, home)
assert net.run("restore", "--home", home, net.dir / "backup").returncode == 0

words = ["tar", "-c", "--ignore-failed-read", "-C", str(home), "data"]
copied = subprocess.run(words, capture_output=True, cwd="/", user=20003, group=20003, extra_groups=[]).stdout
say(f"the home has mode {home.stat().st_mode & 0o777:o}, and another login copies {len(copied)} bytes")
verdict(decode(ann) in copied, "another login has read the restored chain", "another login reads nothing")
