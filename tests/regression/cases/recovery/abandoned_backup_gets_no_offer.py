"""Producers that are restored from an abandoned branch's backup go on past a running follower's later blocks.

After a first loss the producers go on from an older backup, since the newer one is out of reach. They change
the price, and a payment becomes final. After a second loss they are restored from the newer backup. A
follower has every block. It finds the conflict, and so shows them no handover, without which they can check
none of its offers. They go on without the payment, and nobody logs a conflict. With --control the price
stays.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import follow, restart

net, producers, follower, ann = Changing(4, 1, "100ms"), range(4), 4, someone("ann")


def restore_all(backup: str) -> None:
    for i in producers:
        net.json("restore", "--home", net.home(i), WORK / backup)


assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "older")
assert net.reach(net.height() + 10)
net.json("backup", "--home", net.home(0), WORK / "newer")
abandoned = net.height()
lose_disks(net)
restore_all("older")
standing = restart(net, producers)["hash"]
assert all(net.whole(i) for i in producers)
follow(net, follower)
assert net.reach(abandoned + 40, follower) and (CONTROL or net.change("--set", "unit_price=2"))
height = net.json("transfer", ann, 5)["ended_height"]
assert net.reach(height + 2, follower)
lose_disks(net, *producers)
for i in producers:
    net.run("restore", "--home", net.home(i), WORK / "newer")
restart(net, producers, followers=[follower])
until(lambda: net.height() > height or not net.alive(0), 40)
say(net.states(), net.whole_log(0), net.log(follower, 6))
is_lost = net.height() <= height or not net.balance(ann)
verdict(is_lost, "the producers replaced a running follower's final blocks", "they go on with them")
