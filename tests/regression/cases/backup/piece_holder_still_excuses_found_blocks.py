"""A producer that kept its piece of given-up blocks excuses their loss for good, though they are back.

Three of four producers lose their pieces of a segment, and all four give it up, as the manual says. A backup
turns up and brings it back. "Blocks that come back no longer count as given up", but the fourth producer only
strikes out a segment whose piece it has lacked. When the others lose theirs again, its full backup succeeds
without those blocks, where theirs fail. With --control it had lost its piece too, the first time.
"""

from collections.abc import Iterable

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators

net = Operators(4, block_time="30ms", settings=["chain.keep_blocks=64"])


def lose_first_segment(nodes: Iterable[int]) -> None:
    wait_for(lambda: not any(net.files(i, "whole-000000000") for i in range(4)))
    wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 130 for i in range(4)))
    net.stop()
    for i in nodes:
        for file in net.files(i, "*-000000000*"):
            if file.name.split("-")[1] == "000000000":
                file.unlink()
    for i in range(4):
        net.start(i)
    wait_for(lambda: net.get("/v1/holdings", 2).get("missing"), 60, "a report of missing blocks")


def note(i: int) -> bytes:
    return (net.home(i) / "data/chain/forgotten").read_bytes()


assert net.reach(200)
net.json("backup", "--home", net.home(0), WORK / "old")
lose_first_segment(range(0 if CONTROL else 1, 4))
for i in range(4):
    net.json("history", "forget", "--home", net.home(i), "--from", 1, "--to", 64)
before = note(0)
net.stop(1)
net.restore(1, WORK / "old")
net.start(1)
wait_for(lambda: all(note(i) != before for i in (1, 2, 3)), 90, "the blocks' return")
until(lambda: note(0) != before, 10)
assert not net.json("backup", "--home", net.home(0), WORK / "whole")["holes"]
lose_first_segment((1, 2, 3))
assert net.ready(0) == "ready"
done = net.run("backup", "--home", net.home(0), WORK / "new")
say("producer 0 reports as missing:", net.get("/v1/holdings").get("missing"))
verdict(not done.returncode, "a full backup leaves out blocks that had come back", "the backup fails")
