"""A restored producer that is started a second time gets no new wait, and its follower's final blocks go.

A follower has producer 3 as its one seed. All four producers are restored. Producer 3 dies just after it has
linked to the others, and is started again 5 s later. `Arrivals::met` has it already, so the others' wait does
not begin again. They go on a second later, and it recovers with them as witnesses. The follower turns up 3 s
after that start, which is within one turn of its dialling.

With --control its first start is left out, so that it starts at the same late moment as a new node.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net

net, payee = Net(4, block_time="2s"), someone("payee")
follower = net.join(net.port + 7, "chain.archive=true")
assert net.reach(1, follower)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, follower)
net.kill(0, 1, 2, 3, follower)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
for i in range(3 if CONTROL else 4):
    net.start(i, trust_disk=True)
time.sleep(2)
if not CONTROL:
    net.kill(3)
time.sleep(5)
net.start(3, trust_disk=True)
time.sleep(3)
net.start(follower)
wait_for(lambda: net.height() > paid + 1, 90, "a new final block")
say("producer 3:", net.log(3, 4))
say("the follower is", net.state(follower), net.log(follower))
verdict(not net.balance(payee), f"the payment that was final in block {paid} is gone", "the payment stands")
