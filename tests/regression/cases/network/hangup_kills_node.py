"""A node gets SIGHUP, as from logrotate or a closed terminal.

It dies at once: no line in its log, no hand-over, and not the status 0 that docs/reference/node.md gives for
a signal. `--control` sends SIGTERM.
"""

import signal
import subprocess
import time
from contextlib import suppress

from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(producers=4)
time.sleep(1)
net.nodes[3].send_signal(signal.SIGTERM if CONTROL else signal.SIGHUP)
with suppress(subprocess.TimeoutExpired):
    net.nodes[3].wait(12)
say(net.state(3), net.log(3, 2))
is_killed = net.nodes[3].poll() not in (None, 0)
verdict(is_killed, "the signal killed it, and it logged nothing", "it did not show")
