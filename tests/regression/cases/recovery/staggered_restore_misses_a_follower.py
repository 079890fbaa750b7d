"""Producers that are restored one after another cut their wait for followers short, and drop a final payment.

A follower has producer 2 as its one seed. Producers 0 and 1 are restored first, and use up their 8 s for
followers while they are too few to go on. Then producer 2 starts. Its reply makes a majority, so the other
two go on after 3 s. With them as witnesses it recovers before its own 8 s are over. The follower turns up
after 6 s, which is too late. With 4 s blocks, even one that runs all along is missed now and then.

With --control all three producers start together.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.runbook import restart

net, payee = Net(4, block_time="2s"), someone("payee")
follower = net.join(net.port + 5, "chain.archive=true")
assert net.reach(1, follower)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, follower)
net.kill(0, 1, 2, 3, follower)
for i in range(3):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
for i in () if CONTROL else (0, 1):
    net.start(i)
time.sleep(15)
for i in (0, 1, 2) if CONTROL else (2,):
    net.start(i)
time.sleep(6)
restart(net, range(3), followers=[follower])
wait_for(lambda: net.height() > paid + 1, 90, "a new final block")
say("producer 2:", net.log(2, 4))
say("the follower is", net.state(follower), net.log(follower))
verdict(not net.balance(payee), f"the payment that was final in block {paid} is gone", "the payment stands")
