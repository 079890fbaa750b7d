"""A node that mends damaged state by replaying its blocks fills its disk, and never starts again.

A lone producer has run for a while on a disk with room to spare. One sector of its state goes bad, so the
next start replays the history. That replay keeps every state that it saves on its way, and prunes none. It
needs as much room as the node has ever written, and every further start finds the disk still full. --control
leaves the sector alone.
"""

import shutil

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, verdict
from harness.churning import churn, state_megabytes
from harness.disks import move_to_small_disk
from harness.net import Net
from harness.signing import transfer

DISK = 1500
net = Net(1, 0, "500ms", ["max_live=125", "step_gap_blocks=5"], ["chain.archive=false"], start=False)
move_to_small_disk(net.home(0), f"size={DISK}m")
net.start(0)
assert net.ready(0) == "ready"
churn(net, 125).send(*[transfer(someone(str(it)), 1) for it in range(3000)])
most = 0
for height in range(20, 241):
    assert net.reach(height)
    most = max(most, shutil.disk_usage(net.home(0)).used >> 20)
net.stop()
say(f"stopped at block {height}. The node never used more than {most} of its {DISK} MB")
for pack in net.files(0, "state-*.pack") * (not CONTROL):
    with open(pack, "r+b") as file:
        if (at := file.read().rfind(as_stored(decode(someone("77"))))) >= 0:
            file.seek(at // 512 * 512)
            file.write(bytes(512))
net.start(0)
if net.ready(0, 120) == "ready":
    say("a balance:", net.get(f"/v1/accounts/{someone('77')}"), net.log(0))
    net.stop()
for _ in range(3):
    net.start(0)
    state = net.ready(0, 120)
    say(f"a start: {state}, with {state_megabytes(net, 0)} MB of state files", net.log(0))
    if net.alive(0):
        break
verdict(state != "ready", "the node cannot start on the disk that was ample for it", "the node started")
