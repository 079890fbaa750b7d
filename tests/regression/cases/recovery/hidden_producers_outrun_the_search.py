"""Producers that followers cannot dial go on while the search for followers is still under way.

Only producer 0 is open to followers. A line of them, each the seed of the next, ends in an archive. All but
the archive lose their disks, and all run before the producers are restored together. Word of the search takes
up to a turn for each level, and only producer 0 sees the new nodes, so only its wait begins again. The other
three go on after their first two turns, and are a final quorum.

With --control every producer is open.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.faults import as_group, nft
from harness.runbook import restart

DEPTH = 8
net, payee = Changing(4, DEPTH, start=False), someone("payee")
followers = range(4, net.count)
archive = followers[-1]
for i in followers:
    net.set_seeds(i, i - 1 if i > 4 else 0)
net.set(archive, "archive", "true")
net.up()
assert net.reach(4, archive)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, archive)
net.kill(*range(net.count))
for i in range(archive):
    shutil.rmtree(net.home(i) / "data")
for i in range(4):
    net.restore(i, WORK / "backup")
closed = ", ".join(str(net.port + 2 * i + 1) for i in (1, 2, 3))
if not CONTROL:
    nft([f"meta skgid 40005 tcp dport {{ {closed} }} reject with tcp reset"])
for i in followers:
    net.start(i, *as_group(5))
time.sleep(10)
restart(net, range(4), followers=followers)
went_on = until(lambda: net.height() > paid + 8, 40)
say(net.states(), net.log(0, 3), net.log(1, 3))
lost = went_on and not net.balance(payee)
verdict(lost, f"the payment that was final in block {paid} is gone", "the producers keep or await it")
