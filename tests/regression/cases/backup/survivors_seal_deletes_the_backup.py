"""A follower still deletes the old blocks of a full backup, if one producer's disk has survived.

Three disks of four are lost, which leaves one piece of each segment, and two are needed. A full backup goes
into the home of a follower that is no archive, as docs/internals/storage.md allows. Since the fix of F400 it
keeps each whole until a producer gives the seal again. The survivor gives every seal at once, so the follower
deletes every whole, and no node has those blocks. Losing the fourth disk too would have lost nothing.

With --control all four disks are lost. With --archive the follower is an archive.
"""

import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

FOLLOWER = 4
net = Operators(4, 1, "50ms", settings=["chain.keep_blocks=64"])
height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(600, FOLLOWER)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.kill(*range(5))
lost = range(0 if CONTROL else 1, 5)
for i in lost:
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(FOLLOWER) / "data")
if "--archive" in sys.argv:
    net.set(FOLLOWER, "archive", "true")


def wholes() -> int:
    return len(net.files(FOLLOWER, "whole-*[0-9]"))


def lacking() -> list[float | None]:
    return [net.metrics(i).get("lacking_segments") for i in range(5)]


net.start(FOLLOWER)
wait_for(lambda: "not ready" in net.whole_log(FOLLOWER))
say("the follower has", wholes(), "wholes")
restart(net, range(4), followers=[FOLLOWER])
assert net.ready(FOLLOWER, 90) == "ready"
until(lambda: lacking()[:4] == [0] * 4, 90)
say(net.states(), "lacking:", lacking(), "and the follower has", wholes(), "wholes", net.log(1, 2))
say(f"they answer for block {height} with", answers := [net.block(height, i)[0] for i in (0, 1, FOLLOWER)])
verdict(200 not in answers, "the follower deleted the backup's old blocks", "the producers have them")
