"""A newcomer whose seat a restore has lost stops the restored producers at their next short stall.

Four producers seat a fifth. Three lose their disks, go on from an earlier backup, and make new blocks
final. The newcomer comes back while the chain runs, so nobody shows it a final block, and it stays linked.
Then one producer is restarted. The other two stand still meanwhile, believe the newcomer's change, and stop
with status 78. With --control the newcomer comes back only during that stall, and is the one that stops.
"""

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks

net, restored, newcomer = Changing(4, 1, "100ms"), (0, 1, 2), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(200) and net.change("--add", net.home(newcomer) / "card.json")
assert net.reach(net.height() + 5, newcomer)
net.kill(*range(5))
lose_disks(net, *restored)
net.options = ["--ignore-followers"]
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
net.options = []
for i in restored:
    net.start(i)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
if not CONTROL:
    net.start(newcomer)
    wait_for(lambda: not net.alive(newcomer) or net.get("/v1/status", newcomer).get("peers") == 3)
    assert net.reach(net.height() + 5)
height = net.height() + 20
net.stop(2)
wait_for(lambda: not all(net.state(i).startswith("ready") for i in (0, 1)))
if CONTROL:
    net.start(newcomer)
until(lambda: not net.alive(newcomer), 10)
net.kill(newcomer)
net.start(2)
goes_on = net.reach(height, 2, 20)
say(net.states(), net.log(0, 4))
if not goes_on:
    net.kill(*restored)
    for i in restored:
        net.start(i)
    say("started again without the newcomer:", [net.ready(i, 8) for i in restored], net.log(0, 2))
verdict(not goes_on, "the newcomer has stopped the restored chain", "the restored chain goes on")
