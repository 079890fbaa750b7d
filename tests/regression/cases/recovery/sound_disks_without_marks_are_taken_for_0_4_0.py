"""Sound producers of 0.6.0 that ran without outside marks are blank after the upgrade, and the chain stops.

Four producers of 0.3.0 have gone to 0.6.0, and their chain is still on rules 4. They run with `--marks none`.
They take this release as docs/upgrading.md says, and with it a folder of marks. Every one calls its own disk
"restored, copied or empty". No block is made, and the log tells them to restart the chain, which declares
a loss. It does not say that one start with `--marks none` would do. No release before had a mark to lose.

The promises are that sound disks resume by themselves (README.md), and that a disk is blank only if its mark
is gone (docs/tasks/recovery.md). upgrading.md warns only producers of 0.4.0. The cause is `may_be_of_0_4_0`
in node/src/home/marks.rs: any log of rules 4 beside a `last-vote` is taken for that release's,
though 0.5.0 and 0.6.0 write both too. With --control the last start is also by 0.6.0, which goes on.
"""

from harness.case import BINARY, CONTROL, WORK, say, sixth_release, third_release, verdict
from harness.operators import Operators

net, producers = Operators(4, binary=third_release()), range(4)
assert net.reach(4)
net.stop()
net.binary, net.options = sixth_release(), ["--marks", "none"]
net.up()
assert net.reach(net.height() + 4)
height = net.height()
net.stop()

(WORK / "marks").mkdir()
net.binary, net.options = sixth_release() if CONTROL else BINARY, ["--marks", str(WORK / "marks")]
for i in producers:
    net.start(i)
goes_on = net.reach(height + 10, seconds=20)
say(net.states(), *(it[28:] for it in net.whole_log(0).splitlines() if "ERROR" in it or "mark" in it))
verdict(not goes_on, "sound disks were taken for blank, and the chain has stopped", "the chain goes on")
