"""Three producers of 0.4.0 take this release, move to rules 5, and make a payment final. One is lost. The
others stop, and run `chain restart plan` with a copy of 0.4.0. That command should only look.

It indexes the log without the blocks of rules 5, and this release believes that index. So the two producers
no longer have those final blocks. With --control this release makes the plan.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.changing import Changing

net = Changing(3, binary=fourth_release())
net.upgrade()
assert net.change("--rules", 5)
paid = net.json("transfer", someone("shop"), 5)["height"]
assert net.reach(paid, 1)
net.kill(2)
net.stop(0, 1)
net.binary = BINARY if CONTROL else fourth_release()
for i in (0, 1):
    net.run("chain", "restart", "plan", "--home", net.home(i), "--without", "node2")
net.binary = BINARY
for i in (0, 1):
    net.start(i)
has_it = net.reach(paid, seconds=12)
say(net.states(), net.log(0, 2))
verdict(not has_it, f"the plan has lost final block {paid}", "the plan changes nothing")
