"""Whatever reads a producer's standard error has stalled, as a hung log collector does, and the pipe is full.

The thread that runs the chain writes its own log lines. So one warning, here after a pause of 6 s, takes the
producer out of the chain for as long as the log is blocked, and SIGTERM no longer stops it. `--control`
leaves room in the pipe.
"""

import os
import signal
import subprocess
import time
from contextlib import suppress

from harness.case import BINARY, CONTROL, say, spawn, verdict
from harness.net import Net

net = Net(producers=4)
net.kill(3)
reader, writer = os.pipe()
node = net.nodes[3] = spawn(BINARY, "node", "--home", net.home(3), stderr=writer)
assert net.ready(3) == "ready"
time.sleep(3)
filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
with suppress(BlockingIOError):
    for _ in range(0 if CONTROL else 2_000_000):
        os.write(filler, b".")
node.send_signal(signal.SIGSTOP)
time.sleep(6)
node.send_signal(signal.SIGCONT)
time.sleep(15)
say(net.states())
is_behind = net.height(3) < net.height(0) - 20
node.terminate()
with suppress(subprocess.TimeoutExpired):
    node.wait(20)
faults = ["it has not caught up 15 s after the pause"] * is_behind + [
    "it still runs 20 s after SIGTERM"
] * net.alive(3)
verdict(faults, ", and ".join(faults), "it kept up, and stopped")
