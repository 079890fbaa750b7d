"""--trust-disk turns a running follower away, and then discards the final payment that it holds.

A lone producer is set up as docs/tasks/operator.md says: `peers admit`, and then a copy of the settings in a
safe place. Later it admits a follower. Its machine is lost after the last backup. The operator puts the saved
files back, restores the backup, and starts with --trust-disk while the follower runs. The follower dials, and
is turned away, since the saved settings do not list it. No page says to save them again. The producer takes
that for having heard of no later block, and begins a timeline without the payment.

The promise is that --trust-disk first takes any later blocks from followers that run
(docs/tasks/recovery.md). The cause is `listen_to_followers` in node/src/restart.rs, which sees only links,
and not the dials that `Transport::adopt` has refused. With --control the settings are saved again after the
follower is admitted.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing
from harness.operating import lose_disks

net, follower, ann = Changing(1, 1, start=False), 1, someone("ann")
settings = net.home(0) / "settings.toml"
net.json("peers", "admit", "--home", net.home(0))
saved = settings.read_text()
net.json("peers", "admit", "--home", net.home(0), net.home(follower) / "card.json")
if CONTROL:
    saved = settings.read_text()
net.up()
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 3)
assert net.reach(net.json("transfer", ann, 5)["ended_height"], follower)

lose_disks(net, 0)
settings.write_text(saved)
net.json("restore", "--home", net.home(0), WORK / "backup")
net.start(0, trust_disk=True)


def is_ready() -> bool:
    return bool(net.metrics(0).get("voting") and net.get("/v1/status").get("ready"))


until(lambda: not net.alive(0) or is_ready(), 40)
say(net.states(), net.log(0, 12))
if not net.alive(0):
    # It has refused, and names the key to admit.
    assert json.loads((net.home(follower) / "card.json").read_text())["key"] in net.log(0, 3)
    net.json("peers", "admit", "--home", net.home(0), net.home(follower) / "card.json")
    net.start(0, trust_disk=True)
assert until(is_ready, 60)
verdict(not net.balance(ann), "a final payment that a running follower held is lost", "it is kept")
