"""A payment without --id that empties its account is made again by a rerun on another machine.

A member's job passes on all their 20 coins, and cannot print the outcome. They get 50 more, and the job is
tried again in a new container. With --control they begin with 30.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop

coop = Coop()
net, (key, account) = coop.net, coop.join(1001)
payee = net.payee("savings")
pay = ("transfer", payee, 20, "--account", account)
net.json("transfer", account, 30 if CONTROL else 20)
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command(*pay, key=key), stdout=full).returncode
assert int(coop.coins(payee)) == 20
net.json("transfer", account, 50)
os.environ["XDG_STATE_HOME"] = str(WORK / "new container")
net.run(*pay, key=key)
verdict(int(coop.coins(payee)) > 20, "the rerun paid again", "it was paid once")
