"""Producers whose marks are gone replace a running follower's final block, with nobody's --trust-disk.

The volumes of all four producers are rolled back, and their containers made anew, so that their marks are
gone. A follower with the later blocks is running. It has been restarted in the halt, and its seed is
producer 0, which starts 10 s after the others. Their wait for followers is over by then, so its first answer
proves their disks, though it is unproven itself and has not yet heard from its follower. With --control all
four start together.
"""

import os
import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.disks import roll_back, snapshot

net, producers, follower, payee = Changing(4, 1, "100ms", start=False), range(4), 4, someone("payee")
net.set_seeds(follower, 0)
net.up()
assert net.reach(5)
net.kill(*producers)
snapshots = [(snapshot(net, i), (net.home(i) / "last-vote").read_bytes()) for i in producers]
for i in producers:
    net.start(i)
assert net.reach(30)
height = net.json("transfer", payee, 5)["ended_height"]
assert net.reach(height + 2, follower)
before = {it: net.block(it, follower)[1]["hash"] for it in range(1, height + 1)}
net.kill(*producers, follower)
shutil.rmtree(os.environ["XDG_STATE_HOME"])
net.start(follower)
for i, (files, mark) in enumerate(snapshots):
    roll_back(net, i, files)
    (net.home(i) / "last-vote").write_bytes(mark)
for i in (1, 2, 3):
    net.start(i)
time.sleep(0 if CONTROL else 10)
net.start(0)


def replaced() -> list[int]:
    final = range(1, min(net.height(1), height) + 1)
    return [it for it in final if net.block(it, 1)[1].get("hash", before[it]) != before[it]]


found = until(replaced, 20)
time.sleep(5)
say("replaced:", found, net.states(), net.log(0, 4), net.log(1, 4), net.log(follower, 2))
say("the payee:", net.get(f"/v1/accounts/{payee}", 1))
verdict(found, "final blocks of a running follower were replaced", "the producers wait")
