"""In a crowd of cancels, the fifth in a chain of cancels of cancels loses, and so the payment is made.

In a halt a producer accepts a payment, more of a stranger's transfers and cancels than a block holds, and
then five cancels, each of the one before. An odd number of them cancels the payment. But a leader takes
only four along with it, and the fifth waits behind the crowd. The node may refuse the fifth, but the last
cancel that it accepts must win. With --control the chain has three cancels.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, cancel, submit, transfer

UNITS, LIST = 1_000_000, 500
net = Net(4, block_time="1s", sets=[f"ordinary_units={UNITS}"])
payer, stranger = Account(net, 10**9), Account(net, 10**9)
chain = [payer.sign(transfer(someone("payee"), 1))]
for _ in range(3 if CONTROL else 5):
    chain.append(payer.sign(cancel(chain[-1][1]["nonce"])))
crowd = [stranger.sign(transfer(someone("other"), 1)) for _ in range(15_000)]
crowd += [stranger.sign(cancel(10**9 + it)) for it in range(4_000)]
net.kill(2, 3)
time.sleep(5)
halted = net.get("/v1/status")["confirmed_height"]
payer.post(chain[:1])
for first in range(0, len(crowd), LIST):
    stranger.post(crowd[first : first + LIST])
payer.post(chain[1:5])
if not CONTROL and not submit(net, 0, chain[5:]):
    say("the fifth cancel is refused")
    chain.pop()
time.sleep(5)
assert net.get("/v1/status")["confirmed_height"] == halted
net.start(2)
net.start(3)
ended = [net.ended(id) for id, _ in chain]
say("the payment and its cancels:", [(it["status"], it["ended_height"]) for it in ended])
expected = ["failed" if at % 2 else "succeeded" for at in reversed(range(len(chain)))]
verdict([it["status"] for it in ended] != expected, "the last cancel lost", "the last cancel won")
