"""After a restore, a machine refuses to repeat a lost payment, over one that it has shown itself.

The office pays 10 twice without --id, and the chain is restored from a backup that has only the first. The
office runs the command again. payments.md says that it makes a new payment once that machine has printed the
outcome. But it says that "this machine has not shown" a like payment, which is the first. The advised --id
reports success, and the payee stays 10 short. With --control the backup has neither payment.
"""

import shutil

from harness.case import CONTROL, WORK, capture, verdict
from harness.net import Net

net = Net()
payee = net.payee("payee")
for is_backed_up in CONTROL, not CONTROL:
    if is_backed_up:
        net.json("backup", "--home", net.home(0), WORK / "backup")
    net.json("transfer", payee, 10)
net.kill(0)
shutil.rmtree(net.home(0) / "data")
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
again = net.run("transfer", payee, 10)
if is_denied := "has not shown" in again.stderr:
    net.run("transfer", payee, 10, "--id", capture(r"(payment-[0-9a-f]+)", again.stderr))
verdict(is_denied, "it denies having shown its own payment", "the lost payment is made again")
