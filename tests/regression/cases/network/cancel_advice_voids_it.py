"""A `cancel` that times out advises a command that cancels the cancel. Whoever follows the advice lets the
payment through.

In a halt a transfer times out and advises `cancel --nonce N`. That times out too, and says "to make sure of
it through any node: marrowgate cancel --nonce M", where M is the cancel's own nonce. This last command exits
0 with "nothing with nonce M can take effect any more", and the payee is paid. With --control the first cancel
is simply run again.
"""

import re
import signal
import threading
import time

from harness.case import CONTROL, capture, verdict
from harness.net import Net

net = Net(4)
payee = net.payee("payee")
net.signal(signal.SIGSTOP, 2, 3)
time.sleep(4)
ADVICE = r"marrowgate cancel --nonce (\d+)"
payment = capture(ADVICE, net.run("transfer", payee, 100, "--timeout", "4s").stderr)
advised = re.search(ADVICE, net.run("cancel", "--nonce", payment, "--timeout", "4s").stderr)
nonce = payment if CONTROL or not advised else advised[1]
threading.Timer(4, lambda: net.signal(signal.SIGCONT, 2, 3)).start()
last = net.run("cancel", "--nonce", nonce)
time.sleep(3)
if net.balance(payee) > 1:
    verdict(
        True,
        f"each advice was followed, the last cancel exited {last.returncode}, and the payee has been paid",
    )
verdict(False, "the payee was not paid")
