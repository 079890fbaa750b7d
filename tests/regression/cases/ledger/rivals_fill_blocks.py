"""A stranger fills blocks, and every node's disk, for next to nothing.

Admission takes any number of transactions with one nonce, and all but the first pay nothing. So one cancel
lets megabytes of random bytes into a block. With --pairs each call has a nonce and a cancel of its own.
With --control each call has its own nonce, and no cancel.
"""

import os
import sys

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, submit

net, nobody, accepted = Net(block_time="2s"), someone("nobody"), 0
stranger = Account(net, 100 * COIN)
signed = [stranger.sign(cancel(0), 0)]
signed += [stranger.sign(call(nobody, "m", os.urandom(65_536), 0), n * CONTROL) for n in range(1, 121)]
if "--pairs" in sys.argv and not CONTROL:
    signed = [
        stranger.sign(action, n)
        for n in range(120)
        for action in (call(nobody, "m", os.urandom(65_536), 0), cancel(n))
    ]
net.reach(net.height() + 1)
for at in range(0, len(signed), 30):
    accepted += len(submit(net, 0, signed[at : at + 30]))
wait_for(lambda: not net.get("/v1/status")["pending"])
net.reach(net.height() + 1)
paid = 100 * COIN - net.balance(stranger.address)
say(accepted, "calls of 64 KiB were accepted")
logged = sum(it.stat().st_size for it in net.files(0, "blocks-*")) >> 20
verdict(
    logged > 3 and paid < (10_000 if "--pairs" in sys.argv else 1000),
    f"final blocks carried {logged} MB for {paid} base units",
)
