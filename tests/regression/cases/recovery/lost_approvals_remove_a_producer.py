"""Approvals of a change from before a restart count after it, and take a producer's seat that nobody meant to
take.

Four producers replace one: they add a fifth, and then remove the fourth. Every disk is lost, and the chain
goes on from a backup from before both changes. Somebody who has the lost blocks sends their transactions
again, as anyone may. The addition fails, since it names epoch 0. But the restart has begun an epoch 1 of its
own, so the removal's proposal and approvals fit. The nodes declare themselves ready, and the fourth producer
loses its seat for good, with nobody in its place. No operator has approved anything on this timeline. A thief
could choose in the same way among lost changes, and bring back the addition of a stolen key without its
removal.

The promises are that a restart drops proposals of changes (docs/tasks/recovery.md), and that what is signed
on one timeline means nothing on another (types/src/timeline.rs). The cause is `Change::id` and
`World::judge_step` in ledger/src/engine/changes.rs. A proposal names only the number of its epoch, which a
restart uses again. With --control the lost transactions are not sent again.
"""

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.loopback import http
from harness.operating import lose_disks
from harness.runbook import restart

net, founders, newcomer = Changing(4, 1, "200ms"), range(4), 4
assert net.reach(5)
base = net.json("backup", "--home", net.home(0), WORK / "backup")["final_height"]
assert net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1)
assert net.change("--remove", "node3") and net.reach(net.height() + 3)
blocks = [net.block(it)[1]["transactions"] for it in range(base + 1, net.height())]
lost = [[net.get(f"/v1/transactions/{id}/signed") for id in block] for block in blocks if block]

lose_disks(net)
for i in founders:
    (net.home(i) / "committee").unlink(missing_ok=True)
    net.json("restore", "--home", net.home(i), WORK / "backup")
restart(net, founders)
assert all(map(net.whole, founders)) and net.reach(net.height() + 3) and net.seats() == [*founders]

for block in [] if CONTROL else lost:
    for signed in block:
        http(net.api(0) + "/v1/transactions?until=final", signed.get("transaction", signed))
until(lambda: net.seats() != [*founders], 8)
say("the seats are", net.seats(), "after the changes", [it["change"] for it in net.chain()["changes"]])
verdict(
    net.seats() != [*founders], "approvals from a lost timeline have removed a producer", "the seats stay"
)
