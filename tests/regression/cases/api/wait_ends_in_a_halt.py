"""A wait that has sat out 30 s of a halt gives up at the first failed request, whatever its time-out.

The chain halts, and `transfer --timeout 10m` waits. After 35 s the operator restarts the node, which is away
for under a second. The retry loop counts the time since the halt began against the 30 s that it allows for a
node that is down, so it does not try once more. With --control the restart comes 10 s into the halt.
"""

import signal
import subprocess
import time

from harness.case import CONTROL, say, spawn, verdict
from harness.net import Net

net = Net(producers=2)
payee = net.payee("shop")
net.signal(signal.SIGSTOP, 1)
time.sleep(4)
child = spawn(
    *net.command("transfer", payee, 10, "--timeout", "10m"),
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
time.sleep(10 if CONTROL else 35)
assert child.poll() is None, child.communicate()
say("the command still waits; its node is restarted, and the halt ends")
net.kill(0)
time.sleep(0.6)
net.start(0)
net.signal(signal.SIGCONT, 1)
said = child.communicate(timeout=60)[0]
say(f"exit {child.returncode}:", said.strip().splitlines()[-1])
net.ready(0)
time.sleep(3)
say("the payee has", net.balance(payee) / 10**6)
verdict(
    child.returncode != 0,
    "the wait ended long before its time-out, with no retry",
    "the wait sat out the halt and the restart",
)
