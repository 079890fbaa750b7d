"""Producers whose marks are gone vote again only with sound witnesses, or after a restart.

Four producers lose their marks at once, as in containers that are made anew. That looks just like a rollback,
so they must wait, and say what to do. A restart then loses no payment. One that loses its mark while the
others run recovers by itself, and with `--marks none` all go on after a power cut. With --control the marks
are kept, and nobody waits.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.operators import Operators
from harness.runbook import restart

net, payee, payments = Operators(4, start=False), someone("payee"), 0
net.marks = {i: WORK / f"marks{i}" for i in range(4)}
net.up()


def pay(after: str) -> None:
    global payments
    if not all(net.whole(i, 40) for i in range(4)):
        say(net.states(), net.log(0, 3))
        verdict(True, f"the producers do not vote again after {after}")
    payments += 1
    net.json("transfer", payee, 1, "--id", f"payment-{payments}")


def start_anew(*nodes: int) -> None:
    net.kill(*nodes)
    for i in nodes:
        if not CONTROL:
            shutil.rmtree(WORK / f"marks{i}", ignore_errors=True)
        net.start(i)


pay("their first start")
height = net.height()
start_anew(0, 1, 2, 3)
if not CONTROL:
    is_told = until(lambda: all("chain restart card" in net.whole_log(i) for i in range(4)), 30)
    if net.reach(height + 10, seconds=10) or not is_told:
        verdict(True, "the producers went on without their marks, or did not say why they wait")
    restart(net, range(4))
pay("a restart of the chain")
start_anew(0)
pay("one has lost its mark")
for i in range(4):
    net.marks[i] = "none"
    start_anew(i)
    pay("one has given up its marks")
start_anew(0, 1, 2, 3)
pay("a power cut without marks")
verdict(net.balance(payee) != payments * 10**6, "a payment is gone", "they waited only when they had to")
