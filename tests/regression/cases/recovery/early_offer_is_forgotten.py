"""A restored producer forgets the later final block that a follower showed it before a majority was up.

Producer 0 is restored first. Its follower links to it and shows a later final block with every heartbeat for
8 s. `take_offer` drops each, with no word in the log, since no majority has replied yet. The follower is then
paused for 13 s while the other producers start. They go on from the backup, and replace that block.

With --control the follower is paused 2 s after they have started.
"""

import shutil
import signal
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net

net, payee = Net(4, block_time="2s"), someone("payee")
follower = net.join(net.port + 1, "chain.archive=true")
assert net.reach(1, follower)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, follower)
net.kill(0, 1, 2, 3)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
net.start(0, trust_disk=True)
wait_for(lambda: net.get("/v1/status").get("peers") == 1, 20, "the follower's link")
time.sleep(8)
if not CONTROL:
    net.signal(signal.SIGSTOP, follower)
for i in (1, 2, 3):
    net.start(i, trust_disk=True)
time.sleep(2)
net.signal(signal.SIGSTOP, follower)
time.sleep(11)
net.signal(signal.SIGCONT, follower)
wait_for(lambda: net.height() > paid + 1, 90, "a new final block")
say("producer 0:", net.log(0, 8))
say("the follower is", net.state(follower), net.log(follower))
verdict(not net.balance(payee), f"the payment that was final in block {paid} is gone", "the payment stands")
