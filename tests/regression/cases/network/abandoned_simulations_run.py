"""An author simulates a loop that never ends, gives up on it, and tries again, six times.

The node still runs each of them to its limit, one after another, though five had not begun when their
client left. Anyone's next long simulation waits for them all. The limit is a quarter of the default here.
"""

import subprocess
import time
from contextlib import suppress

from harness.case import CONTROL, verdict
from harness.modules import SPIN, module
from harness.net import Net

net = Net(settings=["api.max_simulation_units=10000000"])
words = ["contract", "simulate", net.deploy(module(SPIN)), "main"]


def seconds(*more: object) -> float:
    began = time.time()
    net.attempt(*words, *more)
    return time.time() - began


whole = seconds()
for _ in range(0 if CONTROL else 6):
    with suppress(subprocess.TimeoutExpired):
        subprocess.run(net.command(*words), capture_output=True, timeout=max(0.25, whole / 10), check=False)
after = seconds("--max-units", 150_000)
times = f"a whole run takes {whole:.1f} s, and a small one then took {after:.1f} s"
verdict(after > 0.5 + whole / 2, f"it waited for runs whose clients had gone: {times}", times)
