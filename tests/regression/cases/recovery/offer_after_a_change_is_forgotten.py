"""Restored producers forget the proof of a later final block if a change lies between it and their backup.

After the backup the price changes, one follower is switched off, and a payment becomes final. The producers
lose their disks. The first is restored, and an up-to-date follower proves the payment's block to it, and then
stops. The producer keeps on its disk only the proof of the earliest epoch. It is restarted with the others,
they catch up from the lagging follower, drop that proof as fulfilled, and replace the payment's block.
With --control there is no change, and they wait.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import assemble, card, gather, try_assemble

net, producers, lagging, current = Changing(3, 2), (0, 1, 2), 3, 4
assert net.reach(2)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert CONTROL or net.change("--set", "unit_price=2")
assert net.reach(net.height() + 5, lagging)
net.stop(lagging)
assert net.reach(net.height() + 5)
paid = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(paid, current)
lose_disks(net, *producers)
for i in producers:
    net.json("restore", "--home", net.home(i), WORK / "backup")
net.start(0)
wait_for(lambda: net.get("/v1/status").get("peers"))
time.sleep(8)
say(f"the payment is in block {paid}. Producer 0:", net.log(0, 12))
net.stop(current, 0)
net.start(lagging)
gather(net, producers, [lagging], 15)
net.stop(*producers)
cards = [card(net, i) for i in producers]
is_undeclared = try_assemble(net, cards).returncode == 0
made = assemble(net, cards, "--may-lose-blocks")
verdict(
    is_undeclared or max(made["height"], made["known_final_height"]) < paid,
    f"the payment that was final in block {paid} is gone",
    "the producers have the payment, or know of its block",
)
