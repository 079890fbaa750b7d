"""`restore` makes a home accept an emergency restart that lies in blocks which it has passed over.

A chain is restarted without two of five, and backed up. The producers then go back to a backup from just
before, as the manual allows. Later one loses its disk, and is given the abandoned branch's backup, which
`restore` rightly reads only up to the last common seal. But it takes the producers from the rest: it names
three, and has the home accept the restart, which this chain never had. With --control it is given the earlier
backup.
"""

from harness.case import CONTROL, WORK, verdict
from harness.changing import Changing
from harness.operating import lose_disks
from harness.runbook import restart

net = Changing(5, block_time="200ms", settings=["chain.keep_blocks=64"])
assert net.reach(66)
net.json("backup", "--home", net.home(1), WORK / "old")
net.stop()
net.restart_without([0, 1, 2], 3, 4)
for i in range(3):
    net.start(i)
assert net.whole(1) and net.reach(net.height(1) + 3, 1)
assert net.json("backup", "--home", net.home(1), WORK / "abandoned")["final_height"] < 128
lose_disks(net)
for i in range(5):
    (net.home(i) / "timeline").unlink(missing_ok=True)
    net.json("restore", "--home", net.home(i), WORK / "old")
restart(net, range(5))
assert net.reach(270)
lose_disks(net, 0)
net.start(0)
assert net.whole(0) and net.seats() == [0, 1, 2, 3, 4]
net.stop(0)
joined = (net.home(0) / "timeline").read_bytes()
done = net.run("restore", "--home", net.home(0), WORK / ("old" if CONTROL else "abandoned"))
is_accepted = any(net.home(0).glob("restarts*")) or (net.home(0) / "timeline").read_bytes() != joined
net.start(0)
state = "voting" if net.whole(0, 20) else "not voting" + net.log(0, 2)
verdict(
    is_accepted or state != "voting",
    f"the home has accepted a restart that its chain never had, and is {state}",
    state,
)
