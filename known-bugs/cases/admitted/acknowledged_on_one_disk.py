"""A transfer that a node has acknowledged is lost with that node's disk, and nothing had said that it may be.

A follower acknowledges it while its producer is down, and then loses its disk. The acknowledgement must have
said that only one node held it, and the same bytes must then pay once. With --control it keeps the disk.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, until, verdict, wait_for
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, transfer

net, payee = Net(1, 1), someone("payee")
payer = Account(net, 10 * COIN)
wait_for(lambda: net.get(f"/v1/accounts/{payer.address}", 1).get("balance") == str(10 * COIN))
net.kill(0)
signed = payer.sign(transfer(payee, 5))
status, reply = http(net.api(1) + "/v1/transactions", [signed[1]])
assert status == 200 and reply["transactions"][0]["verdict"] == "accepted", reply
holders = reply["transactions"][0].get("holders")
net.kill(1)
if not CONTROL:
    shutil.rmtree(net.home(1) / "data")
net.up()
is_lost = not until(lambda: net.balance(payee), 10)
assert net.ended(payer.post([signed])[0])["status"] == "succeeded" and net.balance(payee) == 5
verdict(
    is_lost and holders != 1,
    f"an acknowledged transfer is gone, and its holders were given as {holders}",
    "it was made, or its sender knew that it rested on one disk",
)
