"""A follower that was away fills its disk with a state sync, and then exits at every start, though most of
the disk holds state that it no longer needs.

The follower has run on its disk without trouble, since pruning keeps up with what it writes. It is stopped,
and stays away until it must fetch a state. Nothing is pruned before a sync or during one, so the new state
does not fit beside the old ones. Each further start goes straight back into that sync. With --control it
fetches blocks instead.
"""

import shutil

from harness.case import CONTROL, say, verdict, wait_for
from harness.churning import churn, state_megabytes
from harness.disks import move_to_small_disk
from harness.net import Net

DISK = 900
net = Net(1, 1, "500ms", ["max_live=175", "step_gap_blocks=7"], ["chain.archive=false"], start=False)
move_to_small_disk(net.home(1), f"size={DISK}m")
net.set(1, "sync_gap_blocks", 1000 if CONTROL else 30)
net.up()
churn(net, 175)
least = DISK
for height in range(20, 120):
    assert net.reach(height, 1), net.log(1)
    least = min(least, shutil.disk_usage(net.home(1)).free >> 20)
say(f"in {height} blocks the follower never had less than {least} of its {DISK} MB free")
wait_for(lambda: shutil.disk_usage(net.home(1)).free >> 20 < 280)
net.stop(1)
say(f"stopped with {state_megabytes(net, 1)} MB of state files")
assert net.reach(net.height() + 60)
for _ in range(3):
    net.start(1)
    say("a start:", state := net.ready(1, 60), net.log(1, 2))
    if net.alive(1):
        break
else:
    shutil.rmtree(net.home(1) / "data")
    net.start(1)
    say(f"with an empty data folder: {net.ready(1, 60)}, and {state_megabytes(net, 1)} MB of state files")
verdict(state != "ready", "the follower cannot catch up on the disk that it ran on", "the follower caught up")
