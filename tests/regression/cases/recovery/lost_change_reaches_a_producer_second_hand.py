"""A follower of the restored chain passes on a given-up change, and a rebuilt producer believes it.

As in follower_unseats_a_rebuilt_producer, but a second follower is on the restored chain, and has the first
among its seeds. In the halt it takes the lost change from that one, and shows it to the producer, whose final
block it shares. With --control the first follower stays off.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks

net, restored, rebuilt, lost, sound = Changing(4, 3, "100ms"), (0, 1, 2), 3, 5, 6
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(200) and net.change("--add", net.home(4) / "card.json") and net.reach(net.height() + 5, lost)
net.kill(*range(7))
lose_disks(net, *range(4), sound)
net.options = ["--ignore-followers"]
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
assert all(net.whole(i) for i in restored)
net.options = []
net.set_seeds(sound, rebuilt, lost)
net.start(rebuilt)
net.start(sound)
assert net.whole(rebuilt) and net.reach(net.height() + 5, sound)
height = net.height() + 10
net.kill(*range(4), sound)
net.start(rebuilt)
net.start(sound)
if not CONTROL:
    net.start(lost)
    assert until(lambda: "a change of the chain is final" in net.whole_log(sound), 30)
    until(lambda: "a change of the chain is final" in net.whole_log(rebuilt), 15)
    net.kill(lost, sound)
net.start(0)
net.start(1)
goes_on = net.reach(height, seconds=25)
say(net.states(), net.log(rebuilt, 4))
verdict(not goes_on, "three of four producers run, and make no block final", "the restored chain goes on")
