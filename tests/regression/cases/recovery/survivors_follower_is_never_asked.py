"""Restored producers drop a final payment that a running follower holds, though it is linked to a producer.

A follower has producer 3 as its one seed. That producer loses power a few seconds before the other three
lose their disks, and the follower gets the last blocks through a spare. Both come back on their own disks,
and the follower takes a place at producer 3. The others are then restored, by the manual. Producer 3 takes
no blocks from followers, and tells only those that it feeds where the others are. So nobody is shown them.

With --control the follower has producer 0 as its seed.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.runbook import restart

net, payee = Net(4, block_time="2s"), someone("payee")
follower = net.join(net.port + (1 if CONTROL else 7), "chain.archive=true")
assert net.reach(2, follower)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
net.kill(3)
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, follower)
net.kill(0, 1, 2, follower)
net.start(3)
net.start(follower)
for i in range(3):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
time.sleep(15)
restart(net, range(4), followers=[follower])
wait_for(lambda: net.height() > paid + 1, 90, "a new final block")
say("the follower is", net.state(follower), net.log(follower))
verdict(not net.balance(payee), f"the payment that was final in block {paid} is gone", "the payment stands")
