"""Producers on an abandoned backup that holds a change go on past a running follower's later blocks.

As in recovery/abandoned_backup_gets_no_offer, but the price was changed on the branch that was given up, and
not on the one that stands. The follower's blocks are higher and newer, but of an earlier epoch, so they are
no offer. The producers say that no node holds a later block, and go on without a final payment. The
follower then stops with 78. With --both the abandoned branch has seated a producer, and the other has
changed the price. With --control neither branch has a change.
"""

import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks

net, producers, follower, ann = Changing(4, 2, "100ms"), range(4), 5, someone("ann")
both = "--both" in sys.argv


def restore_all(backup: str) -> None:
    for i in producers:
        net.json("restore", "--home", net.home(i), WORK / backup)
    for i in producers:
        net.start(i, trust_disk=True)


assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "older")
change = ("--add", net.home(4) / "card.json") if both else ("--set", "unit_price=3")
assert (CONTROL or net.change(*change)) and net.reach(net.height() + 10)
net.json("backup", "--home", net.home(0), WORK / "newer")
abandoned = net.height()
lose_disks(net)
net.options = ["--ignore-followers"]
restore_all("older")
net.options = []
assert all(net.whole(i) for i in producers)
net.start(follower)
assert net.reach(abandoned + 40, follower) and (not both or net.change("--set", "unit_price=2"))
height = net.json("transfer", ann, 5)["ended_height"]
assert net.reach(height + 2, follower)
lose_disks(net, *producers)
restore_all("newer")
until(lambda: net.height() > height or not net.alive(0), 40)
say(net.states(), net.whole_log(0), net.log(follower, 6))
is_lost = net.height() > height and not net.balance(ann)
verdict(is_lost, "the producers replaced a running follower's final blocks", "they do not go on")
