"""A power cut inside the first start on a home of an earlier format leaves one that does not go on by itself.

A lone producer of each earlier release makes a payment final. On a fresh image of that disk each time, the
power is cut before each sync, rename and unlink of this release's first start. The next start must show the
same final block and balance, and make blocks with no operator. --control makes no cut.
"""

import itertools
import os
import shutil

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, second_release, third_release, verdict
from harness.disks import Disk
from harness.net import Net

# Later ones belong to ordinary running.
MOST_CALLS = 40
disk, payee, failures, cuts = Disk("machine"), someone("payee"), 0, 0
os.environ["XDG_STATE_HOME"] = str(disk.path / "state")

for number, release in enumerate((first_release(), second_release(), third_release()), 1):
    net = Net(1, block_time="100ms", binary=release, start=False)
    shutil.move(net.home(0), disk.path / f"home{number}")
    net.home(0).symlink_to(disk.path / f"home{number}")
    net.up()
    height = net.json("transfer", payee, 5)["ended_height"]
    before = net.block(height)[1]["hash"], net.balance(payee)
    net.stop()
    net.binary = BINARY
    disk.snapshot()
    for commits, syscall in itertools.product((False, True), ("fsync", "fdatasync", "rename", "unlink")):
        for call in range(1, MOST_CALLS):
            disk.roll_back()
            # With -D the node itself is the child, and strace ends with it.
            kill = ["strace", "-Dfqq", "-o", os.devnull, "-e", f"inject={syscall}:signal=KILL:when={call}"]
            net.start(0, *kill * (not CONTROL))
            was_cut = net.ready(0) != "ready"
            net.kill(0)
            if commits:
                disk.commit()
            disk.cut()
            net.start(0)
            goes_on = net.ready(0) == "ready" and net.reach(net.height() + 2, seconds=12)
            if not goes_on or (net.block(height)[1].get("hash"), net.balance(payee)) != before:
                failures += 1
                say(f"format {number}, cut before {syscall} {call}:", net.log(0, 3))
            net.kill(0)
            cuts += was_cut
            if not was_cut:
                break
assert cuts or CONTROL
verdict(
    failures, f"{failures} of {cuts} cuts left a home that does not go on", f"all {cuts} cuts were survived"
)
