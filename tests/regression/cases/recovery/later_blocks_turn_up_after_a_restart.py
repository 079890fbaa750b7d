"""A loss by a restart is reversible, as docs/tasks/recovery.md says, even if its steps are interrupted.

Four producers go on from an old backup. A follower with later blocks joins them, and that command is killed
again and again. It does what a refusal says. Its blocks must stay readable in the backup that it leaves. The
operators then decide to go back to those blocks, and the payment in them must be final again. With --control
no command is killed.
"""

import random
import shutil
import subprocess
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, spawn, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import join, restart

net, producers, follower, reader = Changing(4, 2, "50ms"), range(4), 4, 5
assert net.reach(200)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 80)
paid = net.json("transfer", someone("ann"), 5)["ended_height"]
assert net.reach(paid, follower)
net.stop(follower)
lose_disks(net, *producers, reader)
for i in producers:
    net.restore(i, WORK / "backup")
mistake = restart(net, producers)["hash"]
assert all(map(net.whole, producers)) and not net.balance(someone("ann"))

words = ("chain", "restart", "join", *net.stopped(follower), "--hash", mistake, net.dir / mistake)
for step in range(0 if CONTROL else 40):
    command = spawn(*net.command(*words), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(random.uniform(0.002, 0.004) * step)
    command.kill()
    command.wait()
if "did not finish: run `marrowgate restore`" in net.run(*words).stderr:
    net.restore(follower, "--partial", *net.home(follower).glob("before-*"))
join(net, follower, mistake)
net.start(follower)
assert net.reach(net.height() + 5, follower, 30), net.log(follower, 3)
kept = sorted(net.home(follower).glob("before-*"))
say("it has kept", [it.name for it in kept])

net.stop()
net.restore(reader, "--partial", *kept)
net.options = ["--serve-stale"]
net.start(reader)
net.options = []
is_readable = until(lambda: net.get(f"/v1/accounts/{someone('ann')}", reader).get("balance") == "5000000", 20)
net.stop(reader)

for i in *producers, follower:
    for name in "data", "timeline":
        shutil.move(net.home(i) / name, WORK / f"{name}{i}")
    net.restore(i, "--partial", WORK / "backup", *kept)
restart(net, producers, followers=[follower])
is_back = (
    all(map(net.whole, producers)) and net.reach(paid + 20, follower, 30) and net.balance(someone("ann"))
)
say(net.states(), net.log(0, 3))
verdict(not (is_readable and is_back), "the discarded payment cannot be had back", "it is final again")
