"""A follower that joined after 0.1.0 had deleted a chain's early blocks can make only a --partial backup.

The command took a block for gone only in a home that was itself upgraded. Now its operator says so.

With --control the follower's home has the mark of an upgrade.
"""

from harness.case import CONTROL, say, verdict
from harness.operators import PrunedOldNet

net = PrunedOldNet(followers=0)
net.start(0)
assert net.ready(0, 60) == "ready"
follower = net.join(net.port + 1)
assert net.ready(follower, 60) == "ready" and net.reach(net.height() + 130, follower)
if CONTROL:
    (net.home(follower) / "FROM-FORMAT-1").touch()
net.forget_missing(follower)
done = net.attempt("backup", "--home", net.home(follower), net.dir / "backup")
say(done.stdout, done.stderr)
verdict(done.returncode != 0, "the follower can make no full backup", "the backup was made")
