"""Two segments that are beyond repair keep a wiped producer from the sound ones before them.

It tries the newest first, each for a minute, and by then the other is due again.
With --control no piece is damaged.
"""

import shutil

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.operators import Operators

net = Operators(4, 0, "50ms", settings=["chain.keep_blocks=16"])
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 5 * 64 for i in range(4)), 120)
wait_for(lambda: not any(net.files(i, "whole-00000000[0-4]") for i in range(4)))
net.kill(0)
shutil.rmtree(net.home(0) / "data")
for i in range(1, 1 if CONTROL else 4):
    for piece in net.files(i, "piece-00000000[34]-*"):
        piece.write_bytes(bytes(piece.stat().st_size))
net.start(0)
has_them = until(lambda: len(net.files(0, "piece-00000000[0-2]-0")) == 3, 150, 0.5)
say(net.state(0), [it.name for it in net.files(0, "piece-00000000*")])
verdict(not has_them, "it lacks the sound segments after 150 s", "it has the sound segments")
