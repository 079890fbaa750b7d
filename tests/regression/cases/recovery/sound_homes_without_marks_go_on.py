"""The guard against lost marks must halt no sound chain, with either release or a mix of both.

Four producers of 0.4.0 lose their marks, and three of them come back on this release, while the fourth is
down. It then joins them, still on 0.4.0. Then all restart with their marks gone again, and last one does so
while another is down. Nobody gives --trust-disk. With --control the marks are kept.
"""

import os
import shutil

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.operators import Operators

net, payee, payments = Operators(4, binary=fourth_release()), someone("payee"), 0


def restart(killed: list[int], started: list[int]) -> None:
    global payments
    net.kill(*killed)
    if not CONTROL:
        shutil.rmtree(os.environ["XDG_STATE_HOME"])
    for i in started:
        net.binary = fourth_release() if i == 3 else BINARY
        net.start(i)
    if not all(net.whole(i, 40) for i in started):
        say(net.states(), net.log(0, 3))
        verdict(True, f"the sound producers {started} do not vote again")
    payments += 1
    net.json("transfer", payee, 1, "--id", f"payment-{payments}", api=net.api(0))


assert net.reach(5)
restart([0, 1, 2, 3], [0, 1, 2])
restart([0, 1, 2], [0, 1, 2, 3])
restart([0, 1, 2, 3], [0, 1, 2, 3])
restart([0, 2], [0])
verdict(net.balance(payee) != payments * 10**6, "a payment is gone", "the chain went on every time")
