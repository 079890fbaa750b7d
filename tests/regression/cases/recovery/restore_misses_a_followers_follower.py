"""Restored producers drop a final payment that a running follower holds, if its seed is another follower.

A site has four producers and a public follower, whose one seed is a producer. An archive elsewhere has that
follower as its one seed. The site loses its disks, and the archive is restarted during the outage. The
site's follower comes back empty, and the producers are restored from an earlier backup, by the manual. All
the while the archive dials its seed, and the seed dials a producer. But a follower without blocks keeps no
link to a producer, so it names none.

With --control the archive has a producer as its seed.
With --moved the archive never restarts, but the producers come back at other addresses.
"""

import shutil
import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.runbook import restart

PRODUCERS = range(4)
net, payee = Net(4, block_time="2s"), someone("payee")
at = f"127.0.0.1:{net.port + 9}"
net.join(net.port + 1, f"peers.advertise={at}", f"peers.listen={at}")
archive = net.join(net.port + (1 if CONTROL else 9), "chain.archive=true")
assert net.reach(2, archive)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid + 1, archive)
net.kill(*PRODUCERS, 4)
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
if "--moved" in sys.argv:
    for i, moved in ((i, moved) for i in range(5) for moved in PRODUCERS):
        net.edit(i, f"127.0.0.1:{net.port + 2 * moved + 1}", f"127.0.0.2:{net.port + 2 * moved + 1}")
else:
    net.stop(archive)
    net.start(archive)
net.start(4)
for i in PRODUCERS:
    net.restore(i, WORK / "backup")
time.sleep(20)
restart(net, PRODUCERS, followers=(4, archive))
wait_for(lambda: net.height() > paid + 2, 90, "a new final block")
say("producer 0:", net.log(0, 4))
say("the archive is", net.state(archive), net.log(archive))
balance = net.balance(payee)
verdict(not balance, f"the payment that was final in block {paid} is gone", "the payment stands")
