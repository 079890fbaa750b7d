"""Each interrupted `restore` of a continuous backup leaves a copy of it in the home, until no restore has
room.

A producer's home has a volume of its own, on which a restore fits with room to spare. Its operator stops the
command with Ctrl-C, or loses the terminal, and runs it again, as docs/tasks/backups.md says. Every attempt
leaves its folder `unpacked-backup-*` behind, which nothing removes and no page names. After a few the restore
fails on a full disk. `backup verify` leaves the same in the temporary folder.

The promise is that an interrupted restore can be run again. The cause is `Place::open` in
node/src/backup/place.rs, whose folder has a new name each time, and goes only if the process unwinds.
With --control nothing is interrupted.
"""

import os
import shutil
import signal
import subprocess
from pathlib import Path

from harness.case import CONTROL, WORK, say, sh, spawn, until, verdict
from harness.changing import Changing
from harness.faults import require_namespaces
from harness.load import bulk
from harness.operating import await_backup

require_namespaces()
net, place, home = Changing(1, 0, "100ms", start=False), WORK / "backup", WORK / "volume"
place.mkdir()
net.back_up_to(0, place)
net.up()
bulk(net, 20, 6)
await_backup(net, 0, net.height() + 70)
net.stop()

home.mkdir()
sh("mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", home)
for name in "key.json", "genesis.json", "settings.toml":
    shutil.copy(net.home(0) / name, home)
os.environ.pop("TMPDIR", None)


def unpacked(folders: set[Path]) -> int:
    return int(subprocess.getoutput(f"du -scm /dev/null {' '.join(map(str, folders))}").split()[-2])


for _ in range(0 if CONTROL else 5):
    earlier = set(home.iterdir())
    command = spawn(*net.command("restore", "--home", home, place), stderr=subprocess.DEVNULL)
    until(lambda: command.poll() is not None or unpacked(set(home.iterdir()) - earlier) >= 18, 30, 0.002)  # noqa: B023
    command.send_signal(signal.SIGINT)
    command.wait()
done = net.run("restore", "--home", home, place)
left = set(home.glob("unpacked-*"))
say(f"the home keeps {len(left)} folders of earlier attempts, with {unpacked(left)} MB")
sh("umount", home)
verdict(done.returncode, "the restore no longer fits its disk", "the restore succeeded")
