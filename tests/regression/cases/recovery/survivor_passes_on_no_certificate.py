"""Restored producers drop the final blocks of a follower that is linked to a surviving producer throughout.

Producer 3 is the only one that the firewall opens to an outside archive, besides a public follower. It loses
power a few seconds before the other three and the public follower lose their disks, so the archive alone has
the last blocks. Producer 3 comes back on its disk, and the others are restored by the manual. It names them
to the archive, which cannot dial them. A follower in its place would pass the archive's certificates on, but
a producer that does not seek the chain is shown none.

With --control the public follower is started too, on its empty disk, and passes them on.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.faults import as_group, nft
from harness.net import Net
from harness.runbook import restart

net, payee = Net(4, 1, block_time="1s"), someone("payee")
closed = ", ".join(str(net.port + 2 * i + 1) for i in range(3))
nft([f"meta skgid 40005 tcp dport {{ {closed} }} reject with tcp reset"])
archive = net.join(net.port + 9, "chain.archive=true", wrapper=as_group(5))
net.edit(archive, "\nseeds = [", f'\nseeds = ["127.0.0.1:{net.port + 7}", ')
assert net.reach(2, archive)
net.stop(archive)
net.start(archive, *as_group(5))
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
net.kill(3)
time.sleep(2)
paid = net.json("transfer", payee, 5)["height"]
assert net.reach(paid, archive)
net.kill(0, 1, 2, 4)
net.start(3)
for i in (0, 1, 2, 4):
    shutil.rmtree(net.home(i) / "data")
for i in range(3):
    net.restore(i, WORK / "backup")
if CONTROL:
    net.start(4)
time.sleep(6)
restart(net, range(4), followers=[archive])
say("the archive:", net.get("/v1/status", archive))
went_on = until(lambda: net.height() > paid + 1, 25)
say("producer 0:", net.log(0, 3))
say("the archive is", net.state(archive), net.log(archive))
lost = went_on and not net.balance(payee)
verdict(lost, f"the payment that was final in block {paid} is gone", "the producers keep or await it")
