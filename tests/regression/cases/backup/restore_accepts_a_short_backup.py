"""`restore` succeeds from a full backup that has lost blocks, though it has nowhere else to get them.

With --copy, a copy of the backup was cut short, and lacks its manifest and its last file of blocks. It is
taken for an earlier release's, and the chain goes back. Otherwise the only whole of the first segment is
lost, and the producer's own piece is taken for enough. With --control the backup is complete.
"""

import shutil
import sys

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.net import Net

net, backup = Net(4, 0, "50ms", settings=["chain.keep_blocks=16", "chain.archive=false"]), WORK / "backup"
wait_for(lambda: net.height() > 200 and not net.files(0, "blocks-000000000000"), 120)
net.json("backup", "--home", net.home(0), backup)
net.kill(0, 1, 2, 3)
shutil.rmtree(net.home(0) / "data")
is_copy = "--copy" in sys.argv
lost = [backup / "manifest.json", max(backup.glob("chain/blocks-*"))] if is_copy else []
for file in [] if CONTROL else lost or [min(backup.glob("chain/whole-*"))]:
    file.unlink()
done = net.run("restore", "--home", net.home(0), backup)
if done.returncode:
    assert not CONTROL and ("manifest is missing" if is_copy else "blocks 1 to 64") in done.stderr
    net.restore(0, "--partial", backup)
verdict(not (CONTROL or done.returncode), "a backup that lacks blocks was restored as complete", "it was not")
