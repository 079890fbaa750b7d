"""Final blocks that a running follower has in its log are lost for good in a restore.

Every producer's disk is lost. One gets yesterday's full backup, and a follower that never stopped has every
later block in its window, so together they have the whole chain. docs/internals/storage.md: "A follower gives
the producers the state and the blocks in its log". But only the one producer that it happens to dial may run
its blocks. If that is an empty one, it jumps to the follower's state, and the restored one jumps after it.
Nobody can ask the follower later, and it deletes the blocks as its window moves on.

Here the follower's seed is an empty producer. With --control it is the restored one.
"""

import re
import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 1, "20ms", start=False)
net.set(4, "keep_blocks", 1400)
file, seed = net.home(4) / "settings.toml", f"127.0.0.1:{net.port + (1 if CONTROL else 3)}"
file.write_text(re.sub(r"(?ms)^seeds = \[.*?\]", f'seeds = ["{seed}"]', file.read_text()))
net.up()
assert net.reach(600)
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(height + 1150, 4)
net.kill(0, 1, 2, 3)
say("the follower's log begins at", first := net.get("/v1/status", 4)["first_height"], "| paid in", height)
assert 1 < first < 600
# A restart makes it forget the other producers' addresses, so that chance plays no part.
net.stop(4)
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(0) / "data")
net.start(4)
time.sleep(10)
restart(net, range(4), followers=[4])
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 120)
until(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in range(4)), 60)
wait_for(lambda: net.get("/v1/status", 4)["first_height"] > height, 60)
say(net.states(), "lacking:", [net.metrics(i).get("lacking_segments") for i in range(5)], net.log(0, 9))
say(f"they answer for block {height} with", answers := [net.block(height, i)[0] for i in range(5)])
net.run("audit", "--genesis", net.genesis)
verdict(200 not in answers, "final blocks that a running follower held are gone", "they were kept")
