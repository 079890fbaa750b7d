"""One follower that has yet to join a restart makes the commands refuse every healthy node in their list.

The chain goes on from a backup, and loses some hundred blocks. A follower was out of reach meanwhile, so it
still runs on the old timeline, and says that it is stale. The runbook says that this harms nobody. An officer
names it first in --api, before all four producers. Every command then fails with "the node is behind", and
goes on failing until the new timeline is as long as the lost one. After a backup of last night that takes a
day.

The promise is that a client with several nodes uses another if one fails or falls behind
(docs/reference/clients.md). The cause is `Seen::note_reply` in client/src/seen.rs. It takes the heights of
any reply, whatever its timeline, and demands them of every other node. With --control the follower has
joined.
"""

import signal

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import OTHER_TIMELINE, follow, restart

net, producers, follower = Changing(4, 1, "500ms"), range(4), 4
shop = net.payee("shop")
net.json("backup", "--home", net.home(0), WORK / "backup")
# This only makes the lost blocks quickly.
assert net.change("--set", "block_time_ms=50") and net.reach(400, follower)

net.signal(signal.SIGSTOP, follower)
lose_disks(net, *producers)
for i in producers:
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, producers)
assert all(map(net.whole, producers))
net.signal(signal.SIGCONT, follower)
wait_for(lambda: OTHER_TIMELINE in net.whole_log(follower) and net.get("/v1/status", follower)["stale"])
if CONTROL:
    follow(net, follower)
    assert net.whole(follower)

nodes = net.api(follower, *producers)
failed = [
    words[0]
    for words in (("balance", shop), ("transfer", shop, 5, "--id", "rent", "--timeout", "20s"))
    if net.run(*words, api=nodes).returncode
]
verdict(failed, f"{failed} failed beside four healthy nodes", "the commands used a healthy node")
