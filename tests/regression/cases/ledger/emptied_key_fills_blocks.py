"""A stranger fills blocks for next to nothing, by emptying the key that should pay.

One producer acknowledges large calls, since the key can pay for them. The other takes a transfer of all the
key's money to a second key of the stranger. The calls that a block holds after that transfer pay all that
there is, which is nothing. With --control there is no such transfer.
"""

import os

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import COIN, Account, call, submit, transfer

net, nobody, other = Net(2, block_time="4s"), someone("nobody"), someone("other key")
stranger = Account(net, 100 * COIN)
drain = stranger.sign(transfer(other, 100 * COIN - 100))
calls = [stranger.sign(call(nobody, "m", os.urandom(65_536), 0)) for _ in range(120)]
net.reach(net.height() + 1)
if not CONTROL:
    assert submit(net, 1, [drain])
    wait_for(lambda: net.metrics(0)["held_batch_bytes"] > 0)
accepted = [id for at in range(0, len(calls), 30) for id in submit(net, 0, calls[at : at + 30])]
assert accepted or not CONTROL, "a key that can pay was refused"
paid = sum(int(net.ended(id)["fee"]) for id in accepted)
say(len(accepted), "calls of 64 KiB were accepted")
verdict(paid < 1000 * len(accepted), f"final blocks carried {len(accepted) // 16} MB for {paid} base units")
