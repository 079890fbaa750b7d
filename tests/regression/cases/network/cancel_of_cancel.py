"""A cancel loses to its target in the same block, if that target is itself a cancel.

The sender pays, cancels the payment, and thinks better of it: they cancel the cancel. One block holds all
three. put_cancels_first moves the first cancel up to the payment, but the second only to where the first had
been. --control leaves the payment out, and then the second cancel wins.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, cancel, transfer

net = Net(4, block_time="4s")
sender, payee = Account(net, 10**6), someone("payee")
signed = [sender.sign(transfer(payee, 5000), 0), sender.sign(cancel(0), 1), sender.sign(cancel(1), 2)][
    CONTROL:
]
for it in signed:  # Funding has just waited for a block, so the next is 4 s away.
    sender.post([it])
    time.sleep(0.8)
statuses = [net.ended(id) for id, _ in signed]
for nonce, status in enumerate(statuses, CONTROL):
    say(f"nonce {nonce}:", status["status"], status.get("failure"), "at height", status.get("ended_height"))
target, second = statuses[-2:]
lost = target["status"] == "succeeded" and target["ended_height"] == second["ended_height"]
verdict(lost, "the cancel of nonce 1 failed, and nonce 1 took effect in the same block", "the cancel won")
