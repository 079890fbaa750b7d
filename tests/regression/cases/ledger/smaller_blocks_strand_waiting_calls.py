"""Accepted calls to a locked contract never reach a block once `ordinary_units` has been lowered.

A crowd calls a locked contract while the producer moves to shorter and smaller blocks. A batch of those calls
that was made before the change counts as more than a whole new block may take of them. So no block takes it,
and every later call to a locked contract is accepted and stays behind it. With --control the blocks become
shorter, but no smaller.
"""

import sys
import threading
import time

from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.modules import locked_contract
from harness.signing import Account, call, submit

net = Changing(next((int(it) for it in sys.argv[1:] if it.isdigit()), 1), block_time="2s")
(contract, _), sender, accepted = locked_contract(net), Account(net, 10**12), 0
words = ["--set", "block_time_ms=200", *["--set", "ordinary_units=200000"] * (not CONTROL)]
threading.Thread(target=net.change, args=words, daemon=True).start()
while net.chain()["epoch"] == 0:
    accepted += len(submit(net, 0, [sender.sign(call(contract, "nop", bytes(100), 100)) for _ in range(500)]))
    time.sleep(0.02)
time.sleep(5)
accepted += len(submit(net, 0, [sender.sign(call(contract, "nop", b"", 100))]))


def left() -> int:
    return accepted - int(net.get(f"/v1/contracts/{contract}")["waiting"])


height = net.height()
until(lambda: not left(), 45, 1)
say(
    f"{accepted} calls were accepted. After {net.height() - height} more blocks, {left()} of them are in none"
)
verdict(left(), f"{left()} accepted calls reach no block", "every accepted call is in a block")
