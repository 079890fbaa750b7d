"""After a restore, a machine takes another machine's payment for the one that it had shown, and pays again.

The office pays 10 without --id, and the chain is restored from a backup that lacks that payment. The
treasurer pays it again on a laptop, which cannot print the outcome, and so runs the command at the office.
payments.md says that this pays nothing, since the office has not shown that outcome. But its note of the lost
payment has the same place in the series, and its transaction is never compared. With --control the lost one
was of 11.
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
laptop = os.environ | {"XDG_STATE_HOME": str(WORK / "laptop")}
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command("transfer", payee, 10), stdout=full, env=laptop).returncode != 0
assert net.balance(payee) == 10 * COIN + 1
net.run("transfer", payee, 10)
verdict(net.balance(payee) > 10 * COIN + 1, "the rerun at the office paid again", "it was paid once")
