"""One of seven producers has left, so another keeps two pieces of each segment. Restored from its partial
backup, it gets only one of them back, and `restore` says nothing. With --control nobody has left.
"""

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks

net, stayers = Changing(7, block_time="100ms", settings=["chain.keep_blocks=64"]), range(6)


def pieces(i: int) -> list[str]:
    return [it.name for it in net.files(i, "piece-000000000-?")]


if not CONTROL:
    assert net.change("--remove", "node6")
wait_for(lambda: sum(len(pieces(i)) for i in stayers) == 7 - CONTROL, 90, "the pieces")
keeper = max(stayers, key=lambda i: len(pieces(i)))
wait_for(lambda: net.get("/v1/holdings", keeper)["blocks"][0][0] > 64, 90, "a short log")
say(f"producer {keeper} keeps", kept := pieces(keeper))
net.json("backup", "--partial", "--home", net.home(keeper), WORK / "backup")
lose_disks(net, keeper)
net.restore(keeper, WORK / "backup")
verdict(pieces(keeper) != kept, f"of {kept}, the restore gave only {pieces(keeper)}", "it gave every piece")
