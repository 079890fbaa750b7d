"""Running the last `approve` of a dividend again does not return its result, once the payout has landed.

The officer's command times out while the payout runs. Run again after it has landed, as the documents advise,
it exits 1 with "no such proposal is pending: it may be done, or have lapsed": the same words as for a payment
that was never made. `dividend --id` returns the result in the same place. --control gives the last approval
with `dividend --id`.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([(str(i), someone(str(i)), 1) for i in range(20000)]))["treasury"]
a, b = (key for key, _ in net.board(treasury, 3, 2)[:2])
dividend = ("treasury", "dividend", treasury, 200, "--id", "q1")
proposal = net.json(*dividend, key=a)["proposal"]
last = dividend if CONTROL else ("treasury", "approve", treasury, proposal)
net.run(*last, "--timeout", "1s", key=b)
until(lambda: net.balance(someone("1")), 120)
say("the dividend has landed: a member holds", net.balance(someone("1")) / 1e6)
verdict(
    net.run(*last, key=b).returncode != 0,
    "the same command fails, and cannot say that the dividend was paid",
    "it returned the result",
)
