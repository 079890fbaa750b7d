"""Restored producers still miss a running follower's final blocks, if one producer has kept an older disk.

Since F293 a follower dials all its seeds in each turn, but only while it has no way up. A producer that
went down a few blocks early and kept its disk is such a way, since F214. So the follower dials one seed in
a turn again, and the restored producers, who wait two turns, go on from the survivor's block. A final
payment is gone. With 9 producers as its seeds, of which 5 are back, that is about one restore in 15. Here
it has 20 more seeds that are gone, and up to three restores are tried. With --control the survivor's disk
is empty too.
"""

import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.loopback import free_ports
from harness.net import Net
from harness.runbook import restart

BACK, FOLLOWER, PAYEE = range(5), 9, someone("payee")


def loses_the_payment() -> bool:
    net = Net(9, 1, "1s", settings=["chain.archive=true"])
    assert net.reach(2) and net.reach(2, FOLLOWER)
    net.kill(0)
    paid = net.json("transfer", PAYEE, 5, api=net.api(FOLLOWER))["ended_height"]
    net.kill(*range(1, 10))
    gone = free_ports(20)
    net.edit(FOLLOWER, "seeds = [", "seeds = [" + "".join(f'"127.0.0.1:{gone + i}", ' for i in range(20)))
    for i in BACK if CONTROL else BACK[1:]:
        shutil.rmtree(net.home(i) / "data")
    net.start(FOLLOWER)
    net.start(0)
    time.sleep(9)
    made = restart(net, BACK, followers=[FOLLOWER], without=range(5, 9))
    wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in BACK))
    path = f"/v1/accounts/{PAYEE}?at=confirmed"
    is_kept = until(lambda: net.get(path, 1).get("balance") == "5000000", 15)
    say("the payment was final in block", paid, "and they go on from", made["height"], net.get(path, 1))
    say("the follower is", net.state(FOLLOWER), net.log(FOLLOWER))
    net.kill(*filter(net.alive, net.nodes))
    return not is_kept


is_lost = any(loses_the_payment() for _ in range(3))
verdict(is_lost, "a final payment that a running follower holds is gone", "the chain was restored")
