"""A `transfer` that is rerun until it succeeds pays twice if anyone on the machine looks at `status ID`
between two runs.

The first run times out in a halt. The reruns refuse, and advise "Wait for it with `marrowgate status ID`".
That command, once the payment is final, deletes the note, so the next rerun pays again. With --control nobody
runs `status`.
"""

import signal
import time

from harness.addresses import someone
from harness.case import CONTROL, capture, until, verdict
from harness.net import Net

net = Net(4)
payee = net.payee("payee")
net.json("transfer", someone("one coin"), 1)
unit = net.balance(someone("one coin"))
pay = ("transfer", payee, 100, "--timeout", "4s")
net.signal(signal.SIGSTOP, 2, 3)
time.sleep(4)
first = capture(r"sending transaction (\w+)", net.run(*pay).stderr)
assert net.run(*pay).returncode != 0
net.signal(signal.SIGCONT, 2, 3)
until(lambda: net.get(f"/v1/transactions/{first}").get("final"), 120)
if not CONTROL:
    net.run("status", first)
if (again := net.run(*pay[:3])).returncode != 0:
    assert net.run(*pay[:3], "--id", capture(r"this command with --id (\S+)", again.stderr)).returncode == 0
got = net.balance(payee) // unit
verdict(got != 100, f"the command has succeeded once, and the payee has {got} coins")
