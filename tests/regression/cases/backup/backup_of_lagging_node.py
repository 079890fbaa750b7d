"""`backup` of a running node that is cut off exits 0, and its copy lacks blocks that were final long before.

docs/internals/storage.md: "The copy holds every block that was final when the command began, or the command
fails." It takes the last final block from the copy's own log, and never asks a node, not even one that
`--api` names. Here a firewall cuts a follower off, which says so at /v1/health. A payment becomes final, the
follower is backed up, every disk is lost, and the chain is restored from that full backup.

--wiped backs up a producer whose disk has just been replaced, before it reaches the others: the copy "holds
every block up to 0". --control has no firewall.
"""

import shutil
import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.faults import as_group, nft
from harness.loopback import http
from harness.operators import Operators
from harness.runbook import restart

net, payee = Operators(4, 1, "100ms"), someone("payee")
i = 3 if "--wiped" in sys.argv else 4
net.stop(i)
if i == 3:
    shutil.rmtree(net.home(i) / "data")
else:
    net.start(i, *as_group(i))
    assert net.ready(i) == "ready"
if not CONTROL:
    peers = ",".join(str(net.port + 2 * n + 1) for n in range(net.count))
    dropped = [f"meta skgid {40_000 + i} tcp dport {{ {peers} }} drop"]
    nft([*dropped, f"tcp dport {net.port + 2 * i + 1} drop"])
if i == 3:
    net.start(i, *as_group(i))
    wait_for(lambda: net.height(i) >= 0)
paid = net.json("transfer", payee, 5)
assert net.reach(paid["ended_height"] + 100)
say("the payment is final in block", paid["ended_height"], "and the chain is at", net.height())
say("the node's health:", http(net.api(i) + "/v1/health"), net.state(i), net.log(i, 4))
done = net.run("backup", "--home", net.home(i), WORK / "backup", api=net.api(0))
if done.returncode != 0:
    verdict(False, "", "the backup fails")
nft([])
net.kill(*range(net.count))
for n in range(net.count):
    shutil.rmtree(net.home(n) / "data")
shutil.copytree(WORK / "backup", net.home(0) / "data")
restart(net, range(net.producers))
assert net.ready(0, 90) == "ready"
time.sleep(1)
say("restored from that backup, the payee has", balance := net.balance(payee))
verdict(balance == 0, "the backup exited 0, and lacks a payment that was final", "the backup has the payment")
