"""Producers on an abandoned backup that holds a change go on past a running follower's later blocks.

As in recovery/abandoned_backup_gets_no_offer, but the price was changed on the branch that was given up, and
not on the one that stands. The follower's blocks are higher and newer, but of an earlier epoch, so they are
no offer. The producers say that no node holds a later block, and go on without a final payment. The
follower then stops with 78. With --both the abandoned branch has seated a producer, and the other has
changed the price. With --control neither branch has a change.
"""

import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import OTHER_TIMELINE, card, follow, gather, join, restart, try_assemble

net, producers, follower, ann = Changing(4, 2, "100ms"), range(4), 5, someone("ann")
both = "--both" in sys.argv


def restore_all(backup: str) -> None:
    for i in producers:
        net.json("restore", "--home", net.home(i), WORK / backup)


assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "older")
change = ("--add", net.home(4) / "card.json") if both else ("--set", "unit_price=3")
assert (CONTROL or net.change(*change)) and net.reach(net.height() + 10)
net.json("backup", "--home", net.home(0), WORK / "newer")
abandoned = net.height()
lose_disks(net)
restore_all("older")
standing = restart(net, producers)["hash"]
assert all(net.whole(i) for i in producers)
follow(net, follower)
assert net.reach(abandoned + 40, follower) and (not both or net.change("--set", "unit_price=2"))
height = net.json("transfer", ann, 5)["ended_height"]
assert net.reach(height + 2, follower)
lose_disks(net, *producers)
# The homes were put back from copies of before the first restart.
for i in producers:
    (net.home(i) / "timeline").unlink()
restore_all("newer")
gather(net, producers)
wait_for(lambda: any(OTHER_TIMELINE in net.whole_log(i) for i in producers), 30)
net.stop(*producers)
refused = try_assemble(net, [card(net, i) for i in producers], "--may-lose-blocks")
if refused.returncode == 0 or standing[:16] not in refused.stdout:
    verdict(True, "the producers replaced a running follower's final blocks")
for i in producers:
    join(net, i, standing)
restart(net, producers, followers=[follower])
until(lambda: net.height() > height or not net.alive(0), 40)
say(net.states(), net.whole_log(0), net.log(follower, 6))
is_lost = net.height() <= height or not net.balance(ann)
verdict(is_lost, "the producers replaced a running follower's final blocks", "they go on with them")
