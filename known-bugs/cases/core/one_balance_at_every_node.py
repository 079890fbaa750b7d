"""A stranger pays for a part of the room that they take, by showing one balance to several nodes.

The key can pay for 30 large calls. Each of four producers acknowledges 30 different ones, and no
money is moved away. With --small they are plain transfers. With --control the key can pay for them all.
"""

import os
import sys

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, call, submit, transfer

net, nobody = Net(4, block_time="4s"), someone("nobody")
if "--small" in sys.argv:
    action, fee = transfer(nobody, 0), 43
else:
    action, fee = call(nobody, "m", os.urandom(65_536), 0), 16_440
stranger = Account(net, 30 * fee * (4 if CONTROL else 1))
lists = [[stranger.sign(action) for _ in range(30)] for _ in range(4)]
net.reach(net.height() + 1)
accepted = [id for node, signed in enumerate(lists) for id in submit(net, node, signed)]
ended = [net.ended(id) for id in accepted]
paid, owed = (sum(int(it[field]) for it in ended) for field in ("fee", "units"))
say(len(accepted), "transactions were accepted")
verdict(paid < owed, f"final blocks carried {owed} units for {paid} base units")
