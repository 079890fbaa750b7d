"""A full node refuses cancels for as long as anybody keeps offering it transfers, and the payments that they
were to stop are made.

The chain is halted, and a producer holds all the transfers that it takes. Other clients go on trying theirs.
Each refusal shuts the API's gate to every request for a block time, cancels included, although a full node is
to take those, in a halt too. Twenty senders each try to cancel a pending payment, a second apart. --control
leaves out the other clients.
"""

import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

net = Net(4, block_time="2s", sets=["ordinary_units=100000"])
payer, crowd, payee = Account(net, 10**15), Account(net, 10**15), someone("payee")
net.kill(2)
net.kill(3)
time.sleep(5)
assert len(submit(net, 0, [payer.sign(transfer(payee, 1)) for _ in range(20)])) == 20
while len(submit(net, 0, [crowd.sign(transfer(crowd.address, 1)) for _ in range(500)])) == 500:
    pass
say("the node is full, with", net.get("/v1/status")["pending"], "transactions")
going, refused = not CONTROL, [crowd.sign(transfer(crowd.address, 1))]


def retry() -> None:
    while going:
        submit(net, 0, refused)
        time.sleep(0.02)


threading.Thread(target=retry, daemon=True).start()
time.sleep(3)
answers = []
for nonce in range(20):
    answers.append(http(net.api(0) + "/v1/transactions", payer.sign(cancel(nonce))[1]))
    time.sleep(1.03)
going, denied = False, [it for it in answers if it[0] != 200]
say("a cancel's answer:", (denied or answers)[0])
net.start(2)
net.start(3)
until(lambda: net.get("/v1/status").get("pending") == 0 and net.get("/v1/status")["ready"], 60)
time.sleep(3)
verdict(
    bool(denied),
    f"{len(denied)} of 20 cancels were refused, and {net.balance(payee)} of the 20 payments were made",
)
