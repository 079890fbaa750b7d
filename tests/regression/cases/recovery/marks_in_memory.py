"""A new producer is set up with its marks in memory, so it can never notice a rollback after a reboot.

It should refuse its first start. A home that is in use must still start there. With --control the marks are
on a disk.
"""

import os
import shutil
from pathlib import Path

from harness.case import CONTROL, WORK, say, verdict
from harness.disks import move_to_small_disk
from harness.operators import Operators

net, state = Operators(1, start=False), Path(os.environ["XDG_STATE_HOME"])
state.mkdir(exist_ok=True)
if not CONTROL:
    move_to_small_disk(state, "size=8m")
net.start(0)
is_taken = net.ready(0) == "ready"
say(net.state(0), net.log(0))
assert is_taken or (not CONTROL and "give --marks" in net.whole_log(0))
for folder in (WORK / "lasting", state):
    net.stop()
    if (last := Path(os.environ["XDG_STATE_HOME"])) != folder:
        shutil.copytree(last, folder, dirs_exist_ok=True)
    os.environ["XDG_STATE_HOME"] = str(folder)
    net.up()
    assert net.reach(net.height() + 3)
verdict(is_taken and not CONTROL, "a new producer keeps its marks in memory", "the marks can last")
