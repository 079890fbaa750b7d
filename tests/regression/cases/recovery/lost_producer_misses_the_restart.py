"""A lost producer that had seen a change become final never learns of the restart that dropped that change.

Five producers change the price. Two have slow disks, so they are the first to see that become final, and the
other three lose power just then. The two are given up, and the three restart the chain. One of the two comes
back. It should say that the others are on another timeline, and follow once it joins. It does neither: it
runs on, not ready, and its log says nothing of a restart. With --control the power fails before anyone sees
the change final.
"""

import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing
from harness.faults import delay_syncs
from harness.runbook import OTHER_TIMELINE, join

net, stayers = Changing(5, block_time="4s"), [0, 1, 2]
first, *others = (net.home(i) / "key.json" for i in range(4))
proposal = net.json("chain", "propose", "--set", "unit_price=2", key=first)["proposal"]
for key in others:
    net.json("chain", "approve", proposal, "--wait", "none", key=key)
deciding = net.height() + 2
for i in 3, 4:
    delay_syncs(net, i, 0.6)
wait_for(lambda: net.metrics()["confirmed_height"] >= deciding)
time.sleep(0.3 if CONTROL else 1.5)
net.kill(*stayers)
time.sleep(4)
net.kill(3, 4)
knowing = [i for i in range(5) if "a change of the chain is final" in net.whole_log(i)]
assert knowing == ([] if CONTROL else [3, 4]), knowing
hash = net.restart_without(stayers, 3, 4, drops_change=True)["hash"]
for i in stayers:
    net.start(i)
assert net.reach(deciding + 2)
net.start(3)
is_told = until(lambda: OTHER_TIMELINE in net.whole_log(3), 45) and net.state(3).startswith("not ready")
say(net.states(), net.log(3, 5))
net.kill(3)
join(net, 3, hash)
net.start(3)
follows = net.ready(3, 30) == "ready"
say(net.states(), net.log(3, 5))
verdict(not (is_told and follows), f"it was told: {is_told}; it follows once it has joined: {follows}")
