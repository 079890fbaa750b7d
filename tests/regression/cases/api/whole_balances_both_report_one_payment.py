"""Two machines pay a key's whole balance without --id, through a node that is cut off. Neither has a mark, so
they sign one transaction, and both report it as their own. Then a terminal asks for a name, and a rerun with
that name pays nothing more. With --control they leave a coin.
"""

import os
import pty
import subprocess

from harness.case import CONTROL, WORK, say, spawn, verdict, wait_for
from harness.laggard import Laggard
from harness.signing import COIN

link = Laggard()
net = link.net
payee, (key, payer) = net.payee("savings"), net.officer(1)
net.json("transfer", payer, f"{(21 if CONTROL else 20) - net.balance(payer) / COIN:.6f}")
assert net.reach(net.height(), 1)
link.cut = True
wait_for(lambda: net.get("/v1/status", 1)["stale"])
pay, runs = ("transfer", payee, "19.999945"), {}
for log in WORK / "first.log", WORK / "second.log":
    state = os.environ | {"XDG_STATE_HOME": str(log.with_suffix(""))}
    command = net.command(*pay, key=key, api=net.api(1))
    runs[log] = spawn(*command, stdout=log.open("w"), stderr=subprocess.STDOUT, env=state)
wait_for(lambda: all("sending tr" in log.read_text() or run.poll() is not None for log, run in runs.items()))
link.cut = False
reported = [run.wait(120) for run in runs.values()].count(0)
say(*(log.read_text() for log in runs))
if reported == 0:
    assert all("Add --id NAME" in log.read_text() for log in runs) and net.balance(payee) == 1
    keyboard, terminal = pty.openpty()
    os.write(keyboard, b"not a name\nsweep\n")
    subprocess.run(net.command(*pay, key=key), stdin=terminal, stderr=terminal, timeout=60, check=True)
    assert net.balance(payer) == 0
    net.json("transfer", payer, 50)
    assert net.json(*pay, "--id", "sweep", key=key)["sent_before"]
assert round(net.balance(payee) / COIN) == 20
verdict(reported > 1, "two commands each reported a new payment, and one was made", "each report is true")
