"""A producer is removed as the manual says, and keeps running as a follower. The shipped alerts page at once,
and say that its key.json is not the one in the genesis. With --control the change is of a price.
"""

from harness.case import CONTROL, ROOT, say, until, verdict
from harness.operating import change
from harness.operators import Operators

ALERT = "MarrowgateProducerIsFollower"

net = Operators(5, block_time="300ms")
firing = net.prometheus()
change(net, range(4), *(("--set", "unit_price=2") if CONTROL else ("--remove", "node4")))
pages = until(lambda: ALERT in firing(), 45, 1)
say("firing:", firing())
is_told = ALERT in (ROOT / "docs/tasks/changes.md").read_text()
verdict(
    pages and not is_told, "a planned removal pages, with a wrong cause", "no page surprises the operator"
)
