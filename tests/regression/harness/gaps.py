"""A chain that has lost old blocks in the way that docs/tasks/backups.md describes."""

import shutil

from harness.case import wait_for
from harness.changing import Changing
from harness.runbook import restart


def lose_three_disks(keeps_pieces: bool) -> Changing:
    """Three of four producers lose their disks, with no backup. The fourth's piece is not enough."""
    net = Changing(4, block_time="30ms", settings=["chain.keep_blocks=20"])
    assert net.reach(360)
    net.kill(0, 1, 2, 3)
    for i in 1, 2, 3:
        shutil.rmtree(net.home(i) / "data")
    for file in [] if keeps_pieces else net.files(0, "piece-*"):
        file.unlink()
    restart(net, range(4))
    wait_for(lambda: all(net.metrics(i).get("voting") for i in range(4)))
    return net
