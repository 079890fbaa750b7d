"""`backup verify` deletes an operator's own backup, if its folder's name begins with `unpacked-backup-`.

An operator keeps a single backup in /tmp/unpacked-backup-may, as after unpacking it from a tar file, and
verifies a continuous backup too. That command, which only reads, removes the single one without a word.
`restore` does the same in the home. With --control the folder is called `backup-may`.

Promise: D6 and docs/reference/backups.md, by which `backup verify` only reads.
Cause: `Scratch::new_in` (crates/node/src/backup/scratch.rs) takes any folder with that prefix and no lock
for one that it has left behind. It looks for no mark of its own. a007ab58 caused it.
"""

import os

from harness.case import CONTROL, WORK, verdict
from harness.net import Net
from harness.operating import await_backup, name_place

net, tmp = Net(start=False), WORK / "tmp"
name_place(net, 0, net.dir / "continuous")
net.up()
await_backup(net, 0, 3)
tmp.mkdir()
os.environ["TMPDIR"] = str(tmp)
own = tmp / ("backup-may" if CONTROL else "unpacked-backup-may")
net.json("backup", "--home", net.home(0), own)
net.json("backup", "verify", own)
assert net.run("backup", "verify", net.dir / "continuous").returncode == 0
verdict(not own.exists(), "verifying one backup has deleted another", "the other backup is still there")
