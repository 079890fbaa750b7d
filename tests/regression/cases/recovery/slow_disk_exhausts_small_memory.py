"""On a slow disk, a node with 1 GiB of memory runs out of it, where it should fall behind.

Long calls change their memory faster than the follower's disk takes it, since each sync lasts 300 ms. The
node has seen its limit and made its cache smaller. But it still lets 768 MiB of unsaved state pile up before
a block waits. With --control its disk is quick.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.churning import churn
from harness.net import Net

net = Net(1, 1, "500ms", ["max_live=250", "step_gap_blocks=10"], ["chain.archive=false"], start=False)
slow = ["strace", "-Dfqq", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=fdatasync"]
slow += ["-e", "inject=fdatasync:delay_enter=300000"]
net.start(0)
net.start(1, "prlimit", f"--data={1 << 30}", "--core=0", *slow * (not CONTROL))
assert [net.ready(0), net.ready(1, 60)] == ["ready"] * 2, net.log(1, 5)
churn(net, 250)
most = 0
for second in range(130):
    most = max(most, net.megabytes(1))
    if not net.alive(1):
        break
    if second % 15 == 0:
        say(f"the follower has {net.megabytes(1)} MB:", net.states())
    time.sleep(1)
say(
    f"it had up to {most} MB:",
    net.state(1),
    [it for it in net.whole_log(1).splitlines() if "alloc" in it][:1],
)
verdict(not net.alive(1), "the follower ran out of memory", "the follower ran on")
