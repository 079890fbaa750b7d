"""A producer that seeks the chain takes a lost change from a follower that has found their conflict.

As in recovery/follower_unseats_a_rebuilt_producer, but the rebuilt producer's data is moved to other
files, and it gets --trust-disk, so it seeks the chain. The follower shows it the given-up change in spite
of the conflict, and it saves that. It then says that it votes, but its votes do not count, even after a
restart. With --marks it has only lost its folder of marks, has no --trust-disk, stops with 78, and is no
better after a restart. With --control the follower stays off.
"""

import shutil
import sys

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import follow, meet, restart

net, restored, rebuilt, follower = Changing(4, 2, "100ms"), (0, 1, 2), 3, 5
is_moved, marks = "--marks" not in sys.argv, WORK / "marks"


assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(200) and net.change("--add", net.home(4) / "card.json")
assert net.reach(net.height() + 5, follower)
net.kill(*range(6))
lose_disks(net, *range(4))
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, restored)
assert all(net.whole(i) for i in restored)
net.marks[rebuilt] = marks
follow(net, rebuilt)
assert net.whole(rebuilt) and net.reach(net.height() + 25, rebuilt)
height = net.height() + 20
net.kill(*range(4))
if is_moved:
    data = net.home(rebuilt) / "data"
    shutil.copytree(data.rename(WORK / "was"), data)
else:
    shutil.rmtree(marks)
net.start(rebuilt)
if not CONTROL:
    meet(net, follower)
    say(net.states(), net.whole_log(rebuilt))
    net.kill(follower)
for i in restored:
    net.start(i)
assert net.reach(height)
was_stopped = not net.whole(rebuilt)
say(net.states())
net.stop(rebuilt)
net.start(rebuilt)
assert net.whole(rebuilt) and net.reach(net.height() + 10)
height = net.height() + 20
net.stop(2)
goes_on = net.reach(height, seconds=20)
say(net.states(), "voting:", net.metrics(rebuilt).get("voting"), net.log(rebuilt, 4))
harm = "a stray follower has stopped a sound producer" if goes_on else "three of four make no block final"
verdict(was_stopped or not goes_on, harm, "the restored chain goes on")
