"""A payment of a key's whole balance, sent while the chain stands still, reports an earlier one as its own.

A job, in a new container each time, passes on all that an account holds. Both times a producer is paused. As
the node is not current, the payment keeps the series' first name and has no mark. So the second is the
first's very transaction, and is printed as a new payment. With --control the chain runs, and both are paid.
"""

import os
import signal

from harness.case import CONTROL, WORK, say, spawn, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

net = Net(2)
payee, (key, account) = net.payee("savings"), net.officer(1)
reported = 0
for run in "first", "second":
    net.json("transfer", account, f"{20 - net.balance(account) / COIN:.6f}", "--id", run)
    os.environ["XDG_STATE_HOME"] = str(WORK / run)
    if not CONTROL:
        net.signal(signal.SIGSTOP, 1)
        wait_for(lambda: net.get("/v1/status")["stale"])
    with open(WORK / "job.log", "w") as out:
        job = spawn(*net.command("transfer", payee, "19.999945", key=key), stdout=out, stderr=out)
    wait_for(lambda: "sending transaction" in (WORK / "job.log").read_text() or job.poll() is not None)  # noqa: B023
    net.signal(signal.SIGCONT, 1)
    reported += job.wait(60) == 0
    say((WORK / "job.log").read_text())
paid = round(net.balance(payee) / (20 * COIN))
verdict(reported > paid, "two runs each reported a new payment, and one was made", "each report is true")
