"""A transfer that a node has acknowledged is lost with that node's disk, if it has not spread yet.

A follower that knows that its producer is down acknowledges it, and then loses its disk. With --control it
keeps the disk. The moment before a node knows is in the fault model.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, until, verdict, wait_for
from harness.net import Net
from harness.signing import COIN, Account, submit, transfer

net, payee = Net(1, 1), someone("payee")
payer = Account(net, 10 * COIN)
wait_for(lambda: net.get(f"/v1/accounts/{payer.address}", 1).get("balance") == str(10 * COIN))
net.kill(0)
wait_for(lambda: net.metrics(1)["upstream_peers"] == 0)
signed = [payer.sign(transfer(payee, 5))]
if not until(lambda: submit(net, 1, signed), 20):
    verdict(False, "the follower acknowledged nothing by itself")
net.kill(1)
if not CONTROL:
    shutil.rmtree(net.home(1) / "data")
net.up()
verdict(not until(lambda: net.balance(payee), 10), "an acknowledged transfer is gone", "it was made")
