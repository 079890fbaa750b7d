"""`backup` says that its copy holds every block, though one is damaged in it and peers have a sound copy.

One sector of producer 0's block log has become zeros, as docs/internals/storage.md has an operator leave a
bad sector. All four producers run. `backup` exits 0 with "It holds every block up to N, of which 0 were
fetched": it only asks the index and the file names, and reads no block. Then all disks are lost, which "one
full backup can" restore. The final blocks in that sector are gone for good.

Right: the command fetches those blocks, or fails. With --control no sector is damaged.
"""

import shutil

from harness.case import CONTROL, say, verdict
from harness.load import Load
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, block_time="100ms")
load = Load(net, rate=100)
assert net.reach(210)
load.end()
file = net.files(0, "blocks-*")[0]
if not CONTROL:
    with open(file, "r+b") as log:
        log.seek(file.stat().st_size // 2 // 4096 * 4096)
        log.write(bytes(4096))
made = net.run("backup", "--home", net.home(0), net.dir / "backup")
if made.returncode:
    verdict(False, "the backup failed, and said so")
assert all(net.block(height, 1)[0] == 200 for height in range(1, 130))
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(net.dir / "backup", net.home(0) / "data")
restart(net, range(4))
say("the chain goes on:", net.reach(260, seconds=40), "| producer 0 has its share:", net.whole(0, 20))
lost = next((height for height in range(1, 130) if net.block(height)[0] != 200), None)
say(net.states(), lost and [net.block(lost, i) for i in (0, 1)], net.log(0, 3), net.log(1, 2))
verdict(lost, f"final block {lost} is not in the backup that claimed it", "the backup held every block")
