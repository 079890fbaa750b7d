"""A lone producer whose 180 MB disk is nearly full does not get through the upgrade, even with
chain.keep_blocks lowered.

Lowering the window is promised to free room at the next start, on a full disk too. The new release converts
the home, exits for want of room at every start, and 0.1.0 then refuses the home. With --control the disk is
made larger first.

It may instead refuse, if 0.1.0 then still runs and the room that it asks for gets it through.
"""

import shutil
import subprocess
import time

from harness.case import BINARY, CONTROL, first_release, say, verdict, wait_for
from harness.disks import grow, move_to_small_disk, room_asked_for
from harness.load import bulk
from harness.net import Net

net = Net(block_time="100ms", sets=["ordinary_units=1000000"], start=False, binary=first_release())
data = net.home(0) / "data"
move_to_small_disk(data, "size=400m")
net.up()
bulk(net, 170, 20)
last = net.height()
wait_for(lambda: net.height() > last + 140)
net.stop()
used = shutil.disk_usage(data).used
subprocess.run(
    ["mount", "-o", f"remount,size={used + (500 << 20 if CONTROL else 4 << 20)}", data], check=True
)
net.set(0, "keep_blocks", 16)
old, net.binary = net.binary, BINARY
say(f"{used >> 20} MB are used, and {shutil.disk_usage(data).free >> 20} are free")
for _ in range(3):
    net.start(0)
    time.sleep(8)
    say("the new release:", state := net.state(0), net.log(0, 2))
    net.kill(0)
if state.startswith("exit"):
    new, net.binary = net.binary, old
    asked = room_asked_for(net, 0)
    net.start(0)
    say("0.1.0:", state := net.ready(0, 5), net.log(0))
    if state != "ready" or not asked:
        verdict(True, "neither release runs on this home")
    net.stop()
    # What 0.1.0 has written or deleted meanwhile changes the figure.
    net.binary = new
    net.start(0)
    if net.ready(0, 8) != "ready":
        grow(data, room_asked_for(net, 0))
        net.start(0)
    time.sleep(20)
    say("with the room that it asks for:", state := net.state(0), net.log(0, 2))
verdict(
    not state.startswith("ready"), "the upgrade fails in the room it asked for", "the upgrade got through"
)
