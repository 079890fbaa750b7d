"""A `transfer` without --id, whose outcome was unknown, cannot be finished from another machine.

The first run times out in a halt. The note that guards against a rerun is on the first machine alone, so the
rerun must be able to name the payment, by what the first run printed. With --control both runs have one --id.
"""

import os
import re
import signal
import time

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

net = Net(2)
payee = net.payee("payee")
words = ("transfer", payee, 10, *["--id", "rent"] * CONTROL)
net.signal(signal.SIGSTOP, 1)
time.sleep(5)  # A command sends only once its node knows of the halt.
first = net.run(*words, "--timeout", "5s")
assert first.returncode != 0
net.signal(signal.SIGCONT, 1)
wait_for(lambda: net.balance(payee) > 1)
os.environ["XDG_STATE_HOME"] = str(WORK / "another machine")
named = re.search(r"add (--id) (\S+)", first.stderr)
net.json(*words, *(named.groups() if named else ()))
verdict(net.balance(payee) > 10 * COIN + 1, "one run of two succeeded, and both paid", "it was paid once")
