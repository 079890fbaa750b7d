"""A stranger pays for a part of the room that they take, by showing one balance to several nodes.

The key can pay for 30 large calls. Four producers each get 30 different ones at the same moment, and no
money is moved away. With --small they are plain transfers. With --slow a producer gets its own only once it
holds the first one's batch, and so can tell. With --control the key can pay for them all.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, call, submit, transfer

net, nobody = Net(4, block_time="4s"), someone("nobody")
if "--small" in sys.argv:
    action, fee, least_bytes = transfer(nobody, 0), 43, 166
else:
    action, fee, least_bytes = call(nobody, "m", os.urandom(65_536), 0), 16_440, 65_536
stranger = Account(net, 30 * fee * (4 if CONTROL else 1))
lists = [[stranger.sign(action) for _ in range(30)] for _ in range(4)]


def has_come(node: int) -> bool:
    return net.metrics(node)["held_batch_bytes"] >= 30 * least_bytes


net.reach(net.height() + 1)
if "--slow" in sys.argv:
    height, accepted = net.height(), submit(net, 0, lists[0])
    for node in 1, 2, 3:
        wait_for(partial(has_come, node))
        accepted += submit(net, node, lists[node])
    assert net.height() == height, "a block came first"
else:
    with ThreadPoolExecutor(4) as threads:
        accepted = [id for ids in threads.map(partial(submit, net), range(4), lists) for id in ids]
assert len(accepted) >= (120 if CONTROL else 30), f"only {len(accepted)} were accepted"
ended = [net.ended(id) for id in accepted]
paid, owed = (sum(int(it[field]) for it in ended) for field in ("fee", "units"))
say(len(accepted), "transactions were accepted")
verdict(paid < owed, f"final blocks carried {owed} units for {paid} base units")
