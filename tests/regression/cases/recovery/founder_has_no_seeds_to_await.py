"""One rolled-back producer of four still replaces final blocks, though it has noticed that its mark is gone.

This is recovery/unproven_founder_goes_on_alone with the seeds that the manual's steps leave. Those give a
newcomer the producers as seeds, and never give the founder the newcomers. A snapshot of its home would
also undo such an edit. So it has no seed to wait for. With --control it lists the newcomers as seeds.
"""

import os
import shutil

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.disks import roll_back, snapshot

net, ann = Changing(1, 3), someone("ann")
assert net.reach(5)
net.kill(0)
files, mark = snapshot(net, 0), (net.home(0) / "last-vote").read_bytes()
if CONTROL:
    net.set_seeds(0, 1, 2, 3)
net.start(0)
assert net.whole(0)
for i in (1, 2, 3):
    assert net.change("--add", net.home(i) / "card.json")
height = net.json("transfer", ann, 5)["ended_height"]
before = net.block(height)[1]["hash"]
net.kill(0, 1, 2, 3)
shutil.rmtree(os.environ["XDG_STATE_HOME"])
roll_back(net, 0, files)
(net.home(0) / "last-vote").write_bytes(mark)
net.start(0)
goes_on = net.reach(height, seconds=30)
say(net.state(0), net.log(0, 6))
if goes_on:
    net.run("balance", ann, "--genesis", net.genesis)
verdict(goes_on and net.block(height)[1]["hash"] != before, "a final block was replaced", "the founder waits")
