"""Behind a balancer, one paused node hangs a command for ten minutes, though the other answers all the time.

A view or a simulation has one try of 600 s, and gets no second beside it as other requests do. The client
only asks for the status meanwhile, which the balancer has from the sound node. Here node 1 is paused just as
a view goes to it, and the balancer gives every new connection to node 0. With --control it is paused at
another read.
"""

import signal
import subprocess
import time

from harness.case import CONTROL, spawn, until, verdict
from harness.laggard import Relay
from harness.members import cooperative
from harness.net import Net

net = Net(1, 1)
paused: list[float] = []
treasury = cooperative(net)
front = Relay(lambda: net.port + (0 if paused else 2))


def watch(data: bytes) -> None:
    if not paused and data.startswith(b"GET /v1/contracts" if CONTROL else b"POST /v1/contracts"):
        net.signal(signal.SIGSTOP, 1)
        paused.append(time.time())
        time.sleep(0.1)


front.watch = watch
words = net.command("contract", "view", treasury, "basis", api=f"http://127.0.0.1:{front.port}")
command = spawn(*words, stdout=subprocess.DEVNULL)
has_ended = until(lambda: command.poll() is not None, 130)
verdict(
    not has_ended,
    f"the command has said nothing for {time.time() - paused[0]:.0f} s",
    f"the command exits with {command.returncode} after {time.time() - paused[0]:.0f} s",
)
