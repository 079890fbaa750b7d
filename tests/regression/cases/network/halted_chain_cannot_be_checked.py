"""Once most producers are gone, nobody can audit the chain or read a backup of it.

`audit` refuses a surviving archive, though that serves every final block with its certificate. And a follower
on a full backup answers 503 for ever, even with --trust-disk, so a backup can be tested only with the keys of
a majority of the producers.
"""

import json
import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net

net, payee = Net(4, followers=1), someone("shop")
net.json("transfer", payee, 5)
height = net.height()
assert net.reach(height, 4)
net.json("backup", "--home", net.home(4), WORK / "backup")
net.kill(4, *[] if CONTROL else [2, 3])
time.sleep(5)
audit = net.run("--json", "audit", "--genesis", net.dir / "genesis.json")
is_audited = audit.returncode == 0 and json.loads(audit.stdout)["height"] >= height

net.kill(*[] if CONTROL else [0, 1])
shutil.rmtree(net.home(4) / "data")
net.json("restore", "--home", net.home(4), WORK / "backup")
net.options = ["--serve-stale"]
net.start(4)
is_read = until(lambda: net.get(f"/v1/accounts/{payee}", 4).get("balance") == "5000000", 20, 0.5)
say("the follower on the backup answers", answer := net.get(f"/v1/accounts/{payee}", 4))
assert CONTROL or not is_read or answer["stale"]
is_audited &= (
    bool(is_read) and net.run("audit", "--genesis", net.dir / "genesis.json", api=net.api(4)).returncode == 0
)
verdict(not is_audited, "the halted chain cannot be checked", "the halted chain and its backup are audited")
