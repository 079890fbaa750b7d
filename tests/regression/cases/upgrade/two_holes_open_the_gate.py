"""With two holes in history, the gate opens without the sealed segments between them.

Under 0.1.0 two of four producers keep much, though not block 1, so nothing can be salvaged. One of the two
is away twice, and each state sync leaves a hole in its log. After the upgrade a producer fetches upward to
the first hole, and downward to the second, whose segments it then tries again and again. The sealed ones
between wait behind those. It gives them up unasked and is ready, which is the only gate left, since
`lacking_segments` stays above 0 for good. After one disk is replaced, all four are ready and the segment
rests on one.

With --control it is away only once.
"""

import shutil
import time

from harness.case import BINARY, CONTROL, first_release, say, until, verdict
from harness.operators import Operators

net = Operators(4, 0, "30ms", binary=first_release(), start=False)
for i, keep in enumerate((1500, 1500, 100, 100)):
    net.set(i, "keep_blocks", keep)
# By default an absence must last 1,000 blocks, and the holes are then wider.
net.set(1, "sync_gap_blocks", 50)
net.up()


def be_away(until_height: int, loses_disk: bool = False) -> None:
    net.stop(1)
    if loses_disk:
        shutil.rmtree(net.home(1) / "data")
    assert net.reach(until_height)
    net.start(1)
    assert net.ready(1) == "ready"


be_away(650, loses_disk=True)
assert net.reach(850)
if not CONTROL:
    be_away(1290)
assert net.reach(1500)
be_away(1930)
assert net.reach(2250) and net.block(1)[0] == 410
SEGMENT, HEIGHT = 21, 21 * 64 + 1
say(f"under 0.1.0 they answer for block {HEIGHT} with", [net.block(HEIGHT, i)[0] for i in range(4)])
net.stop()
net.binary = BINARY


def holders() -> list[int]:
    return [i for i in range(4) if net.files(i, f"piece-{SEGMENT:09}-{i}")]


def await_gate(i: int) -> None:
    began = time.time()
    assert until(lambda: net.metrics(i).get("voting") == 1, 60) and net.ready(i, 300) == "ready"
    say(f"producer {i} is ready after {time.time() - began:.0f} s. These have their piece of it:", holders())


for i in range(4):
    net.start(i)
for i in range(4):
    await_gate(i)
early = [i for i in range(4) if i not in holders()]
net.kill(0)
shutil.rmtree(net.home(0) / "data")
net.start(0)
await_gate(0)
early += [0] * (0 not in holders())
verdict(early, f"producers {early} were ready without a sealed segment", "each had it first")
