"""A producer with under 256 MiB free calls itself ready and healthy without its share, however small.

docs/internals/history.md: "A lost disk counts as lost until its producer is ready again". Since the fix of
F401 such a producer asks for no stripe, takes its own silence for "no node that is linked can give", and
excuses every segment. Three disks of four are replaced one by one, each once the last is ready and `healthy`.
The old blocks, a few kB in all, are then gone. `lacking_segments` and the log do warn.

With --mend one such producer skips 700 blocks, and an older piece of it is then damaged. The mending waits
behind the segments that it will not ask for, 60 s each. With --control the disks have room.
"""

import shutil
import sys

from harness.case import CONTROL, say, until, verdict
from harness.disks import move_to_small_disk
from harness.operators import Operators

settings = ["chain.keep_blocks=64", "chain.checkpoint_blocks=16", "chain.sync_gap_blocks=64"]
net = Operators(4, 0, "50ms", settings=settings, start=False)
for i in range(4):
    move_to_small_disk(net.home(i), f"size={900 if CONTROL else 200}m")
    net.start(i)
assert net.reach(400)
if "--mend" in sys.argv:
    net.stop(1)
    assert net.reach(1100)
    net.start(1)
    assert net.reach(1100, 1)
    piece = net.files(1, "piece*")[0]
    piece.write_bytes(bytes(piece.stat().st_size))
    net.block(5, 1)
    mended = until(lambda: any(piece.read_bytes()), 240, 0.5)
    say("lacking:", net.metrics(1).get("lacking_segments"), net.log(1, 6))
    verdict(not mended, "a damaged piece is not mended in 4 minutes", "it is mended")
for i in (1, 2, 3):
    net.kill(i)
    shutil.rmtree(net.home(i) / "data")
    net.start(i)
    if net.ready(i, 150) != "ready":
        assert not CONTROL, "with room it must become ready"
        assert net.get("/v1/health", i)["message"].count("history"), net.get("/v1/health", i)
        verdict(False, "it is not ready without its share")
    assert until(lambda: net.attempt("producers").stdout.count("healthy") == 4, 150, 1)
    say(i, "is ready and healthy, and lacks", net.metrics(i).get("lacking_segments"), net.log(i, 2))
say("they answer for block 5 with", answers := [net.block(5, i)[0] for i in (0, 1)])
verdict(200 not in answers, "old blocks are lost, though each producer was ready", "no block is lost")
