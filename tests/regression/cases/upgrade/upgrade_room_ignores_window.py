"""The check of an upgrade's room takes any `keep_blocks` for a window of nothing, and lets the disk fill.

A lone producer has run 0.1.0 with `keep_blocks = 100000`, so all its log is inside its window. Its disk is
full. The new release says how much room it needs, and is given that. It then converts the home, seals the log
beside itself and stops on the full disk, at every start. 0.1.0 refuses the home.

Right: "the node says by how much and exits with status 1 before it changes anything"
(docs/internals/history.md), and that much is enough. With --control `keep_blocks` is not set, so it asks for
more, and gets through.
"""

import shutil
import time

from harness.case import BINARY, CONTROL, first_release, say, sh, until, verdict
from harness.disks import grow, move_to_small_disk, room_asked_for
from harness.load import bulk
from harness.net import Net

net = Net(1, block_time="100ms", sets=["ordinary_units=5000000"], binary=first_release(), start=False)
data = net.home(0) / "data"
move_to_small_disk(data, "size=600m")
if not CONTROL:
    net.set(0, "keep_blocks", 100_000)
net.up()
bulk(net, 130, 45)
time.sleep(2)
net.stop()
sh("mount", "-o", f"remount,size={shutil.disk_usage(data).used}", data)
net.binary = BINARY
net.start(0)
assert net.ready(0) == "exit 1" and (asked := room_asked_for(net, 0))  # noqa: RUF018
say(f"the data has {net.disk_megabytes()} MiB, and the upgrade asks for {asked >> 20} MiB")
grow(data, asked)
for _ in range(3):
    net.start(0)
    if not until(lambda: not net.alive(0), 20):
        say(net.state(0), "| free MiB:", shutil.disk_usage(data).free >> 20, net.log(0, 3))
        verdict(False, "the upgrade got through")
    say("the new release:", net.state(0), net.log(0))
net.binary = first_release()
net.start(0)
say("0.1.0:", state := net.ready(0, 15), net.log(0))
verdict(state != "ready", "neither release runs in the room that was asked for", "0.1.0 still runs")
