"""Damage in one segment of a follower's backup keeps every sound segment before it from the producers.

docs/internals/history.md: a producer salvages a segment from any directly linked follower "that has all 64
blocks", which "needs every earlier block". But headers are traced downward, so it needs every later one too.
Here 64 bytes of the last segment file are lost. The follower serves block 1, and no producer ever gets it.

With --first the first segment is damaged instead, and the second must reach them.
With --control nothing is damaged.
"""

import shutil
import sys

from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "50ms", settings=["chain.keep_blocks=16"])
assert net.reach(400, 4)
net.json("backup", "--home", net.home(4), net.dir / "backup")
net.stop()
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(net.dir / "backup", net.home(4) / "data")
damaged, height = (0, 65) if "--first" in sys.argv else (-1, 1)
file = net.files(4, "whole-*")[damaged]
content = bytearray(file.read_bytes())
content[len(content) // 2 : len(content) // 2 + 64] = bytes(64)
if not CONTROL:
    file.write_bytes(content)
    say("damaged", file.name)
net.start(4)
restart(net, range(4), followers=[4])
assert net.reach(450)
is_given = until(lambda: net.block(height)[0] == 200, 75)
say(
    f"block {height}:",
    [net.block(height, i)[0] for i in (0, 4)],
    "lacking:",
    net.metrics().get("lacking_segments"),
)
verdict(not is_given, f"no producer gives block {height}, though its segment is sound", "it is restored")
