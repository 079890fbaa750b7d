"""A follower that is no archive deletes the old blocks of a full backup as it starts on it.

docs/internals/storage.md says that one full backup restores a chain whose disks are all lost, also through a
follower. But a follower drops every whole that has a seal, before it has met any producer and with no word
in its log. Its own backups have seals once it has been restored before, as in a drill. The producers then
go on from its state, and every node answers 410 for the blocks that the backup was said to hold.

With --producers the backup is a producer's, and there is no drill. With --control there is no drill
either.
"""

import shutil
import sys
from pathlib import Path

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

FOLLOWER, IS_PRODUCERS = 4, "--producers" in sys.argv and not CONTROL
net = Operators(4, 1, "50ms", settings=["chain.keep_blocks=64"])


def back_up(i: int, name: str) -> Path:
    assert net.run("backup", "--home", net.home(i), WORK / name, api=net.api(i)).returncode == 0
    return WORK / name


def wholes() -> int:
    return len(net.files(FOLLOWER, "whole-*[0-9]"))


height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(400, FOLLOWER)
if not (CONTROL or IS_PRODUCERS):
    drill = back_up(FOLLOWER, "drill")
    net.stop(FOLLOWER)
    shutil.rmtree(net.home(FOLLOWER) / "data")
    shutil.copytree(drill, net.home(FOLLOWER) / "data")
    net.start(FOLLOWER)
    assert net.whole(FOLLOWER)
assert net.reach(600, FOLLOWER)
backup = back_up(0 if IS_PRODUCERS else FOLLOWER, "backup")
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(backup, net.home(FOLLOWER) / "data")
before = wholes()
net.start(FOLLOWER)
wait_for(lambda: "not ready" in net.whole_log(FOLLOWER))
say(f"of the backup's {before} wholes the follower has {wholes()} left", net.log(FOLLOWER, 5))
restart(net, range(4), followers=[4])
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(5)), 90)
until(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in range(4)), 60)
say("lacking:", [net.metrics(i).get("lacking_segments") for i in range(5)])
say(f"they answer for block {height} with", answers := [net.block(height, i)[0] for i in (0, FOLLOWER)])
verdict(200 not in answers, "the follower deleted the backup's old blocks", "the producers have them")
