"""A follower takes minutes to give a thousand blocks from behind its window, one after the other.

No node is an archive, so each segment comes from the producers' pieces through the follower's upstream.

With --control the follower keeps all blocks.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.load import bulk
from harness.operators import Operators

net = Operators(4, 1, "50ms", sets=["ordinary_units=1000000"], start=False)
for i in range(4 if CONTROL else 5):
    net.set(i, "keep_blocks", 16)
net.up()
bulk(net, 90, 12)
assert net.reach(1300, 4, 240)
began, given = time.time(), 0
while given < 1000 and time.time() < began + 60:
    given += net.block(given + 1, 4)[0] == 200
say(f"it gave {given} blocks in {time.time() - began:.1f} s, of a history of {net.megabytes()} MiB")
verdict(given < 1000, "a minute is too short for 1,000 old blocks", "it gave them within a minute")
