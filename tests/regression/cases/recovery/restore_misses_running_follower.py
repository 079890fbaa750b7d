"""Restored producers can begin again at block 0 beside a running follower that holds the full backup.

They wait until a follower "has had two turns to dial". But a follower that has long found nobody dials one
seed in each turn. If a turn or two go to producers that are not back yet, the wait ends with no offer, a
majority goes on from block 0, and final payments are gone. Here 5 of 9 producers are back, and the follower
has them all as seeds. It is a matter of chance, so the restore is tried up to 20 times.

--control gives the follower only the seeds that are back.
"""

import random
import re
import shutil
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, capture, say, verdict, wait_for
from harness.operators import Operators

SEATS, BACK = 9, range(5)
net = Operators(SEATS, 1, "500ms", settings=["chain.archive=true"])
paid = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(paid, SEATS)
assert net.run("backup", "--home", net.home(SEATS), WORK / "backup").returncode == 0
net.kill(*range(SEATS + 1))
if CONTROL:
    file, seeds = net.home(SEATS) / "settings.toml", [f"127.0.0.1:{net.port + 2 * i + 1}" for i in BACK]
    file.write_text(re.sub(r"(?ms)^seeds = \[.*?\]", f"seeds = {seeds}", file.read_text()))
for attempt in range(1, 21):
    for i in (*BACK, SEATS):
        shutil.rmtree(net.home(i) / "data")
    shutil.copytree(WORK / "backup", net.home(SEATS) / "data")
    net.start(SEATS)
    time.sleep(random.uniform(5, 9))
    for i in BACK:
        net.start(i, trust_disk=True)
    wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in BACK))
    said = "".join(map(net.whole_log, BACK))
    say("restore", attempt, "goes on from block", block := int(capture(r"going on from block (\d+)", said)))
    if block < paid:
        say(net.states(), net.get(f"/v1/accounts/{someone('payee')}?at=confirmed"), net.log(0, 3))
        break
    net.kill(*BACK, SEATS)
verdict(block < paid, "the chain began again at block 0 beside a running follower", "the chain was restored")
