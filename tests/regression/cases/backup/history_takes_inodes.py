"""Every 64 blocks leave two files on a producer for good, however little it is told to keep.

With --control the node is a follower, which keeps no share of history.
"""

from harness.case import CONTROL, say, verdict
from harness.operators import Operators

net, at = Operators(1, 1, "30ms", settings=["chain.keep_blocks=16"]), 1 if CONTROL else 0
counts = []
for height in (330, 970):
    assert net.reach(height, at)
    counts.append(len(net.files(at, "*")))
say("files before and after ten more segments:", counts)
verdict(counts[1] - counts[0] >= 10, "the files grow with the chain", "the files do not grow")
