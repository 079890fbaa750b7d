"""--ignore-followers does not give up a follower's blocks if they hold a change that its seed has heard of.

The price changes after the backup, and the site loses its disks. Its producers and its public follower are
restored. An outside archive, which can dial only that follower, has the later blocks, so the producers wait.
The operator gives those up as the manual says: --ignore-followers, and the archive's `data` emptied. But the
public follower has taken the archive's handover. It shows that to the producers, which take it in spite of
the option and wait for blocks that nobody has. No log names that follower, which holds no later block.

With --control the public follower is emptied too.
"""

import shutil
import time

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.faults import as_group, nft
from harness.runbook import restart

net, relay = Changing(4, 1), 4
closed = ", ".join(str(net.port + 2 * i + 1) for i in range(4))
nft([f"meta skgid 40005 tcp dport {{ {closed} }} reject with tcp reset"])
archive = net.join(net.port + 9, "chain.archive=true", wrapper=as_group(5))
assert net.reach(5, archive)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
assert net.change("--set", "unit_price=2")
assert net.reach(net.height() + 5, archive)
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
    net.restore(i, WORK / "backup")
net.start(relay)
for i in range(4):
    net.start(i)
time.sleep(8)
restored = net.height()
say(net.states())
net.stop(0, 1, 2, 3)
for i in (archive, relay) if CONTROL else (archive,):
    net.stop(i)
    shutil.rmtree(net.home(i) / "data")
    net.start(i, *as_group(i))
restart(net, range(4))
went_on = until(lambda: net.height() > restored + 2, 30)
say(net.states(), net.log(0, 8))
verdict(not went_on, "the producers still wait 30 s after their restart", "the producers go on")
