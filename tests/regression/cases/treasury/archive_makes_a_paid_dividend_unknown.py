"""The treasurer names an ordinary node and an archive in `--api`, and runs last month's `dividend` again.
The first node has forgotten who used the nonce, so the client now learns that from the archive. It then waits
for that transaction at the first node, and after 30 s says that its outcome is unknown and that it "may still
take effect". Either node alone says "done before". With --control only the first node is named.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.coop import Coop
from harness.net import Net

net = Net(1, 1, block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
net.set(0, "archive", "false")
net.set(1, "archive", "true")
net.up()
coop = Coop(net=net)
coop.do("dividend", 30, "--id", "may")
paid_by = net.height()
wait_for(lambda: net.get("/v1/status").get("first_height", 0) > paid_by + 64, 120)

again = coop.run("dividend", 30, "--id", "may", api=net.api(0) if CONTROL else net.api(0, 1))
verdict(again.returncode, "the rerun of a paid dividend fails", "the rerun says that it was done before")
