"""A connected majority makes no blocks, because the producers that have come back refuse to jump to its
state.

Of seven producers, two are down for longer than the others' window of blocks. Then three more go down, and
the chain halts. The operators start the first two again, on their own sound disks, so that four of seven are
connected. But before a node jumps it wants the block after its last, which takes three pieces, and the two
that stayed up have two. So they never catch up, and no computation steps. Of sixty, 12 that stayed up would
hold about 18 of the 20 pieces. --control leaves the window at its default, which covers the absence.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.modules import locked_contract
from harness.net import Net

net = Net(
    7, block_time="100ms", settings=["chain.archive=false"] + ["chain.window_bytes=50000"] * (not CONTROL)
)
locked_contract(net)
until(lambda: net.height() > 15, 30)
segment = net.height(5) // 64
net.kill(5)
net.kill(6)


def pieces(i: int) -> list[str]:
    return [it.name for it in net.files(i, f"piece-{segment:09}-*") + net.files(i, f"whole-{segment:09}")]


def is_gone(i: int) -> bool:
    return (
        int(net.get("/v1/status", i).get("first_height", 0)) > 64 * (segment + 2)
        and len(pieces(i)) < 3
        and not net.files(i, f"whole-{segment:09}")
    )


until(lambda: net.height() > 400 and (CONTROL or all(map(is_gone, range(5)))), 100)
# Some of the five keep an absent producer's piece as well. Those are among the three that go down.
stay = sorted(range(5), key=lambda i: len(pieces(i)))[:2]
say("at block", net.height(), "the producers that stay up hold", [pieces(i) for i in stay])
for i in range(5):
    if i not in stay:
        net.kill(i)
time.sleep(2)


def height() -> int:
    return int(net.get("/v1/status", stay[0])["confirmed_height"])


before = height()
net.start(5)
net.start(6)
moved = until(lambda: height() > before + 20, 60)
say(
    "producer 5 has",
    net.get("/v1/status", 5)["peers"],
    "peers, and is",
    net.state(5),
    *[it[28:200] for it in net.whole_log(5).splitlines() if "stays at" in it][:1],
)
verdict(
    not moved,
    f"four of seven producers were connected, and made {height() - before} blocks" + " in 60 s" * (not moved),
)
