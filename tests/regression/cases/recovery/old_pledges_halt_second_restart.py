"""A restart that is made again after a restore takes the first restart's papers, and the chain stays down.

Three of five producers restart the chain, and then lose their disks. Their only backup is from before the
restart. Their new cards lie in one folder with the old ones, and one operator joins with the old file. The
first must be refused, the second must give no vote, and the chain must go on. With --control nobody slips.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import assemble, card, join, try_assemble

net, stayers = Changing(5, block_time="100ms"), [0, 1, 2]
assert net.reach(1)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 120)
net.kill(3, 4)
net.stop(*stayers)
first = net.restart_without(stayers, 3, 4)


def goes_on() -> bool:
    """Runs the stayers, and says whether they make blocks final."""
    for i in stayers:
        net.start(i)
    is_final = all(net.whole(i, 30) for i in stayers) and net.reach(net.height() + 3, seconds=22)
    say(net.states()[:3], net.log(0, 2))
    net.kill(*stayers)
    return is_final


assert goes_on()
lose_disks(net, *stayers)
for i in stayers:
    net.restore(i, WORK / "backup")
if not CONTROL and join(net, 0, first["hash"])["votes"]:
    verdict(True, "the old file gave a vote")
cards = [card(net, i) for i in stayers]
if (
    not CONTROL
    and try_assemble(net, net.dir.glob("*.card"), "--may-lose-blocks", without=(3, 4)).returncode == 0
):
    verdict(True, "old cards were taken with the new")
hash = assemble(net, cards, "--may-lose-blocks", without=(3, 4))["hash"]
for i in stayers:
    join(net, i, hash)
verdict(not goes_on(), "the chain stays down", "the chain goes on")
