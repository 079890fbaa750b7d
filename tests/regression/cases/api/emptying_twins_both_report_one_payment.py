"""Two machines that pay a member's whole balance at once each report a new payment, and only one is made.

payments.md says that a command without --id makes a new payment or none, and never reports another as its
own. A payment that empties its account has no drawn mark, so both machines sign the very same transaction.
The chain is held until both have sent. With --control they pay 19 of the 20 coins, and the loser says that it
paid nothing.
"""

import os
import signal
import subprocess

from harness.case import CONTROL, WORK, spawn, verdict, wait_for
from harness.coop import Coop

coop = Coop(producers=2)
net = coop.net
payee, (key, account) = net.payee("shop"), coop.join(1001)
coop.do("grant", 20, "--id", "january")
command = net.command("transfer", payee, 19 if CONTROL else 20, "--account", account, key=key)
logs, runs = [WORK / "first.log", WORK / "second.log"], []
net.signal(signal.SIGSTOP, 1)
for log in logs:
    state = os.environ | {"XDG_STATE_HOME": str(log.with_suffix(""))}
    runs.append(spawn(*command, stdout=subprocess.DEVNULL, stderr=log.open("w"), env=state))
wait_for(lambda: all("sending transaction" in log.read_text() for log in logs))
net.signal(signal.SIGCONT, 1)
reported = [run.wait(120) for run in runs].count(0)
assert reported and coop.coins(payee) < 21
verdict(reported == 2, "two commands each reported a new payment, and one was made", "one reported it")
