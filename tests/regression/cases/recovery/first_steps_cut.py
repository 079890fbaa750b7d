"""A power cut inside `genesis join` leaves a home that can neither join again nor start.

The power is cut before each sync, rename and unlink of the command in turn. It is then run again, and the
node must make final blocks. --control makes no cut.
"""

import itertools
import os
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.case import CONTROL, say, verdict
from harness.disks import Disk
from harness.operators import Operators

disk, failures, cuts = Disk("machine"), 0, 0
disk.prove()


class Unjoined(Operators):
    def home(self, i: int) -> Path:
        return disk.path / "home"

    def join_home(self, i: int, settings: Sequence[str] = ()) -> None:
        disk.sync()


for commits, syscall in itertools.product((False, True), ("fsync", "fdatasync", "rename", "unlink")):
    for number in range(1, 26):
        shutil.rmtree(disk.path / "home", ignore_errors=True)
        net = Unjoined(1, block_time="50ms", start=False)
        kill = ["strace", "-fqq", "-o", os.devnull, "-e", f"inject={syscall}:signal=KILL:when={number}"]
        command = [*kill * (not CONTROL), *net.command(*net.join_words(0))]
        was_cut = subprocess.run(command, capture_output=True).returncode != 0
        if commits:
            disk.commit()
        disk.cut()
        again = net.attempt(*net.join_words(0)).stderr
        net.start(0)
        if net.ready(0) != "ready" or not net.reach(2, seconds=12):
            failures += 1
            say(f"cut before {syscall} {number}:", again, net.whole_log(0)[-300:])
        net.kill(0)
        cuts += was_cut
        if not was_cut:
            break
assert cuts or CONTROL
verdict(failures, f"{failures} of {cuts} cuts left a home that does not run")
