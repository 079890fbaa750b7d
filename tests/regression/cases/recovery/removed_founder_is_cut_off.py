"""With `peers admit`, a founder that gives up its seat does not go on as a follower, and its backup stops.

Every node runs `peers admit`, as docs/tasks/operator.md says. The producers remove a founder, whose node also
keeps the continuous backup. docs/tasks/changes.md and its own log say that it goes on as a follower. But the
others now turn it away, since a founder's card is on no list. It stands at its last block, and so does the
backup.

The cause is `Transport::admits` in net/src/lib.rs, and that neither `chain propose` nor the manual names the
list. With --control the founder's card is admitted.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.changing import Changing

net, leaver, place = Changing(5, 0, "200ms", start=False), 4, WORK / "backup"
place.mkdir()
net.back_up_to(leaver, place)
for i in range(5):
    net.json("peers", "admit", "--home", net.home(i), *[net.home(leaver) / "card.json"] * CONTROL)
net.up()
assert net.change("--remove", f"node{leaver}") and net.reach(net.height() + 25)
goal = net.height()
follows = until(lambda: net.metrics(leaver).get("backup_height", 0) >= goal, 20)
say(net.states(), net.log(leaver, 4))
is_told = "peers admit" in net.whole_log(leaver) or "peers.admit" in net.whole_log(leaver)
verdict(not follows and not is_told, "the leaver is cut off, and is not told why", "it follows, or is told")
