"""A payment without --id of all that a key holds, less its exact fee, is made again by a rerun elsewhere.

A job passes on a key's 20 coins, and cannot print the outcome. The key gets 50 more, and the job is tried
again in a new container. If the command demands a name, the job gives one. With --control the key begins with
30.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.net import Net
from harness.signing import COIN

net = Net()
payee, (key, account) = net.payee("savings"), net.officer(1)
net.json("transfer", account, f"{(30 if CONTROL else 20) - net.balance(account) / COIN:.6f}")
pay: tuple[str, ...] = ("transfer", payee, "19.999945")
with open("/dev/full", "w") as full:
    first = subprocess.run(net.command(*pay, key=key), stdout=full, stderr=subprocess.PIPE, text=True)
    assert first.returncode
    if "Add --id NAME" in first.stderr:
        assert net.balance(payee) == 1 and not CONTROL
        pay += ("--id", "sweep")
        assert subprocess.run(net.command(*pay, key=key), stdout=full).returncode
assert net.balance(payee) > 19 * COIN
net.json("transfer", account, 50)
os.environ["XDG_STATE_HOME"] = str(WORK / "new container")
net.run(*pay, key=key)
verdict(net.balance(payee) > 20 * COIN, "the rerun paid again", "it was paid once")
