"""After a restore has lost a payment, its repeat on one machine is not found by a rerun on another.

The office pays 10 without --id, and the chain is restored from a backup that lacks that payment. The office
pays it again, but cannot print the outcome, so the treasurer runs the command on a laptop. payments.md says
that this pays nothing. But the office has gone on to the series' second place, and the laptop, which finds
the first place free, looks no further. With --control the lost payment was of another amount.
"""

import os
import shutil
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.net import Net
from harness.signing import COIN

net = Net()
payee = net.payee("payee")
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("transfer", payee, 11 if CONTROL else 10)
net.kill(0)
shutil.rmtree(net.home(0) / "data")
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready" and net.balance(payee) == 1
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command("transfer", payee, 10), stdout=full).returncode != 0
assert net.balance(payee) == 10 * COIN + 1
os.environ["XDG_STATE_HOME"] = str(WORK / "laptop")
net.run("transfer", payee, 10)
verdict(net.balance(payee) > 10 * COIN + 1, "the rerun on another machine paid again", "it was paid once")
