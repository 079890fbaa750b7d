"""Only one of four producers is restored, so too few vouch for the receipts of the last blocks.

The others must not serve those on its word. They compute them again, and give them without a mark. With
--control all four are restored.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import lose_disks
from harness.operators import Operators
from harness.runbook import restart

SETTINGS = ["chain.archive=true", "chain.keep_blocks=16", "chain.checkpoint_blocks=4"]
net = Operators(4, 0, "100ms", settings=SETTINGS)
assert net.reach(257, seconds=90)
paid = net.json("transfer", someone("ann"), 5)
assert net.reach(paid["height"] + 30)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, 0, 1, 2, 3)
for i in range(4 if CONTROL else 1):
    net.restore(i, WORK / "backup")
restart(net, range(4))
assert net.reach(paid["height"] + 70, 3, seconds=90)
path = f"/v1/transactions/{paid['id']}"
assert until(lambda: net.get(path, 3).get("fee"), 90)
say(served := net.get(path, 3), (net.home(3) / "data/rerun").exists())
assert served["fee"] == net.get(path, 0)["fee"]
verdict(served.get("unverified"), "a receipt is served on one producer's word", "it is the true receipt")
