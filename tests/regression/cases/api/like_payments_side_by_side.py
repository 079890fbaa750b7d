"""Without --id, a `transfer` pays twice if it is started twice at once, or after `--wait none` has landed.

In both cases nobody has been shown the first outcome. The two runs that are started together begin in a halt,
so that neither can end before the other has begun. With --control every run has one --id.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import someone
from harness.case import CONTROL, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

net, other = Net(2), someone("other")
payee = net.payee("payee")
net.signal(signal.SIGSTOP, 1)
with ThreadPoolExecutor() as pool:
    runs = [pool.submit(net.run, "transfer", payee, 10, *["--id", "rent"] * CONTROL) for _ in range(2)]
    time.sleep(6)
    net.signal(signal.SIGCONT, 1)
assert any(run.result().returncode == 0 for run in runs)
words = ("transfer", other, 10, *["--id", "fees"] * CONTROL)
net.json(*words, "--wait", "none")
wait_for(lambda: net.balance(other))
net.run(*words)
coins = [net.balance(it) // COIN for it in (payee, other)]
verdict(coins != [10, 10], f"like commands paid {coins} coins", "each was paid once")
