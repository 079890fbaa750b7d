"""Without --id, a `transfer` whose outcome was unknown pays again when it is rerun on another machine.

The first run times out in a halt. The note that guards against a rerun is on the first machine alone. With
--control both runs have one --id.
"""

import os
import signal
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

net, payee = Net(2), someone("payee")
words = ("transfer", payee, 10, *["--id", "rent"] * CONTROL)
net.signal(signal.SIGSTOP, 1)
time.sleep(5)  # A command sends only once its node knows of the halt.
first = net.run(*words, "--timeout", "5s")
assert first.returncode != 0
net.signal(signal.SIGCONT, 1)
wait_for(lambda: net.balance(payee))
os.environ["XDG_STATE_HOME"] = str(WORK / "another machine")
net.json(*words)
verdict(net.balance(payee) > 10 * COIN, "one run of two succeeded, and both paid", "it was paid once")
