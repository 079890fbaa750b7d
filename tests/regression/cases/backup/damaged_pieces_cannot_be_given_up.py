"""Blocks whose pieces are damaged, and not lost, cannot be given up, so a continuous backup stops for good.

Three of four producers have a bad sector in their piece of an old segment, and say so in their logs. Nobody
can read those blocks. Yet all go on claiming the segment, so none calls it missing. The operator gives it up
on all four. A new continuous backup still waits there, and advises the `history forget` that has been run. It
never holds any block. With --control the three pieces are deleted.
"""

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operating import name_place
from harness.operators import Operators

net = Operators(4, block_time="30ms", settings=["chain.keep_blocks=64"])
assert net.reach(400)
wait_for(lambda: not any(net.files(i, "whole-000000000") for i in range(4)))
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 130 for i in range(4)))
net.stop()
for i in 1, 2, 3:
    (file,) = net.files(i, "piece-000000000-?")
    data = file.read_bytes()
    file.write_bytes(data[:512] + bytes(512) + data[1024:])
    if CONTROL:
        file.unlink()
name_place(net, 0, WORK / "place", 64)
for i in range(4):
    net.start(i)
wait_for(lambda: all(net.metrics(i).get("lacking_segments") for i in (1, 2, 3)), 60, "a report of the loss")
assert net.ready(0) == "ready" and net.block(10)[0] != 200
for i in range(4):
    net.run("history", "forget", "--home", net.home(i), "--from", 1, "--to", 64)
height = net.height()
is_saved = until(lambda: net.metrics().get("backup_height", 0) >= height, 40)
say(net.get("/v1/holdings", 1), net.log(0, 2))
net.run("backup", "verify", WORK / "place")
net.run("backup", "--home", net.home(0), WORK / "full")
verdict(not is_saved, "the backup still waits for blocks that have been given up", "the backup goes on")
