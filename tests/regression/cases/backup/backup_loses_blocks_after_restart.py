"""A continuous backup cannot restore the blocks that it reports, if an emergency restart has ended an epoch
with no block.

Five producers change the price, and all lose power just after that is final. Three restart the chain without
the others, and a payment becomes final. `marrowgate_backup_height` passes it. But until a later state is
saved, no certificate of the restarted chain is believed: `backup` and `backup verify` report damage,
`restore` refuses, and `restore --partial` drops every block since. With --control the power fails one block
later.
"""

import re
import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.changing import Changing

net, stayers, place = Changing(5, block_time="2s", start=False), [0, 1, 2], WORK / "continuous"
net.back_up_to(0, place)
net.up()
net.lose_power_in_a_change(blocks_later=CONTROL)
net.restart_without(stayers, 3, 4, drops_change=True)
for i in stayers:
    net.start(i)
assert net.ready(0) == "ready"
paid = net.json("transfer", someone("ann"), 5)["height"]
wait_for(lambda: net.metrics().get("backup_height", 0) >= paid + 2)
say(f"a payment is final in block {paid}, and the backup's height is", net.metrics()["backup_height"])
net.run("backup", "--home", net.home(0), WORK / "single")

net.kill(*stayers)
net.run("backup", "verify", place)
for i in stayers:
    shutil.rmtree(net.home(i) / "data")
restored = net.run("restore", "--home", net.home(0), place)
if restored.returncode:
    restored = net.run("restore", "--partial", "--home", net.home(0), place)
reached = re.search(r"up to final block (\d+)", restored.stdout)
verdict(
    not reached or int(reached[1]) < paid, "the final payment cannot be restored", "the payment is restored"
)
