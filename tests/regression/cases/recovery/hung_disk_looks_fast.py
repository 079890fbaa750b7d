"""A producer whose disk stops answering is said to sync in a few milliseconds, and no alert names it for five
minutes.

The figure is the time that the last *finished* save of a vote took. While a sync hangs, that stays as it was.

Right (docs/reference/node.md): `producers` names the disk as the cause, `producer_sync_seconds` is true, and
MarrowgateSlowSyncs fires within a minute. Wrong: the slowest disk of all shows a healthy figure, and among
seven producers nothing fires.

--control makes each sync take 1 s in place of 150 s.
"""

from harness.case import CONTROL, say, until, verdict
from harness.faults import delay_syncs
from harness.operators import Operators

net = Operators(7, block_time="2s")
firing = net.prometheus()
delay_syncs(net, 5, 1 if CONTROL else 150)
is_raised = until(lambda: "MarrowgateSlowSyncs" in firing(), 100, 1)
net.run("producers")
say("alerts that fire:", firing())
verdict(
    not is_raised,
    "a disk that has hung for 100 s is not named, and raises no alert",
    "the slow disk raises its alert",
)
