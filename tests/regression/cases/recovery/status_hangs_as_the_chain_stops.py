"""An operator runs `marrowgate status` just after most producers have failed, as the runbook has them do.

The node is still ready, so the command goes on to ask for the committee and the long calls. It waits a minute
for a current answer, and then fails without showing the heights. With --control the producers go on running.
"""

from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(4, 0, "1500ms")
assert net.reach(2)
if not CONTROL:
    net.kill(1, 2, 3)
done = net.run("status")
verdict(done.returncode or "final " not in done.stdout, f"status has ended with {done.returncode}")
