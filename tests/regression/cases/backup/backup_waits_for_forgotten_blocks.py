"""Every full backup waits 25 s for each segment that was given up, if one piece of that is left.

Three of four disks are lost with no backup, and the operators give the old blocks up. `backup` still asks for
each such segment, because the fourth producer has a piece. A gap of one day, at 2 s a block, would cost each
backup over four hours. With --control the fourth has lost its pieces too.
"""

import time

from harness.case import CONTROL, WORK, verdict
from harness.gaps import lose_three_disks

net = lose_three_disks(keeps_pieces=not CONTROL)
for i in range(4):
    net.json("history", "forget", "--home", net.home(i), "--from", 1, "--to", 320)
assert all(net.whole(i) for i in range(4))
began = time.time()
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
took = time.time() - began
verdict(took > 40, f"the backup of a few hundred empty blocks took {took:.0f} s")
