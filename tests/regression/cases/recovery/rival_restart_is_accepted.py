"""A producer that has voted in one emergency restart accepts a rival, and could vote in both.

Three of five producers sign two restarts, as after a slip. Two accept the first with its pledges. The third
gives only its hash, gets the pledges from them, and helps to make blocks final. Its operator then accepts the
second restart, by its hash or with its pledges. With --control that is the first one again.
"""

from pathlib import Path

from harness.case import CONTROL, WORK, verdict
from harness.changing import Changing

net, stayers = Changing(5), [0, 1, 2]
assert net.reach(2)
net.stop()


def sign(*gone: str) -> tuple[str, list[Path]]:
    hash = net.json("chain", "restart", "plan", "--home", net.home(0), "--without", *gone)["hash"]
    files = [WORK / f"{hash}-{i}.pledge" for i in stayers]
    for i, file in zip(stayers, files, strict=True):
        terms = ("--without", *gone, "--hash", hash, "--out", file)
        net.json("chain", "restart", "sign", "--home", net.home(i), *terms)
    return hash, files


def accepts(i: int, hash: str, files: list[Path]) -> bool:
    return (
        net.run("chain", "restart", "accept", "--home", net.home(i), "--hash", hash, *files).returncode == 0
    )


first, second = sign("node3", "node4"), sign("node4")
assert accepts(0, *first) and accepts(1, *first) and accepts(2, first[0], [])
for i in stayers:
    net.start(i)
assert all(net.whole(i) for i in stayers) and net.reach(net.height() + 5, 2)
net.stop(2)
hash, files = first if CONTROL else second
taken = [accepts(2, hash, []), accepts(2, hash, files)]
assert all(taken) or not CONTROL
if not CONTROL and any(taken):
    verdict(True, f"a rival restart was accepted by its hash: {taken[0]}, and with its pledges: {taken[1]}")
net.start(2)
assert net.whole(2) and net.reach(net.height() + 5, 2)
verdict(False, "the producer stays with its restart")
