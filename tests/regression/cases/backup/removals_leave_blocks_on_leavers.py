"""Removals are decided while those who stay have too few different pieces, and one lost disk loses blocks.

A newcomer joins four founders, with a second copy of node 0's piece. While it is switched off, two founders
are removed, whose pieces pass to it. They stop their nodes once that is in effect, without waiting for the
others' health as the manual says. The newcomer returns, and one founder gets a new disk. With --control the
leavers run until the newcomer has their pieces.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks, seat

net = Changing(4, 1, "100ms", settings=["chain.archive=false", "chain.keep_blocks=16"])
newcomer, leavers, stayers = 4, (1, 2), (0, 3, 4)
height = net.json("transfer", someone("payee"), 5)["height"]
segment = (height - 1) // 64


def has_only_its_piece(i: int) -> bool:
    is_pruned = net.get("/v1/status", i).get("first_height", 0) > 64 * (segment + 1)
    return is_pruned and not net.files(i, f"whole-{segment:09}") and net.whole(i, 0)


seat(net, range(4), newcomer)
wait_for(lambda: all(map(has_only_its_piece, range(5))), 120, "the sharing of history")
net.stop(newcomer)
gone = [i for i in leavers if net.change("--remove", f"node{i}") and net.reach(net.height() + 3)]
if CONTROL:
    net.start(newcomer)
    assert net.reach(net.height() + 20, newcomer) and net.whole(newcomer)
for i in gone:
    net.stop(i)
lose_disks(net, 3)
for i in stayers:
    if not net.alive(i):
        net.start(i)
is_served = until(lambda: any(net.block(height, i)[0] == 200 for i in stayers), 20)
for i in stayers:
    say(f"node {i} is {net.state(i)}, and holds", *(it.name for it in net.files(i, f"piece-{segment:09}-*")))
verdict(not is_served, f"no producer can give the final block {height}", "the block is served")
