"""The last `approve` of a recovery, run again after a time-out, says "done before" and leaves money stranded.

A recovery takes two calls: the register pays, and then the ballots. The link fails between them. The same
command then finds the first call and exits 0, and never sends the second. With --control the link does not
fail.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.laggard import Relay
from harness.net import Net
from harness.signing import Account, transfer

net = Net()
made = net.treasury(sheet([("ann", someone("ann"), 1)]))
treasury = made["treasury"]
first, second, _ = net.board(treasury, 3, 2)
Account(net).do(transfer(made["ballots"], 50 * 10**6))
proposal = net.json("treasury", "recover", treasury, key=first[0])["proposal"]
link = Relay(lambda: net.port)


def watch(data: bytes) -> None:
    link.cut |= (
        b"recover" in data and b"/simulate" in data and made["ballots"].encode() in data and not CONTROL
    )


link.watch = watch
words = ("treasury", "approve", treasury, proposal, "--timeout", "3s")
net.run(*words, key=second[0], api=f"http://127.0.0.1:{link.port}")
again = net.run(*words, key=second[0])
left = net.balance(made["ballots"]) // 10**6
verdict(
    again.returncode == 0 and left,
    f"the recovery is reported done, and {left} coins are stranded",
    "nothing is stranded",
)
