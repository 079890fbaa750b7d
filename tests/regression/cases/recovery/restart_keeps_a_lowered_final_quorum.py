"""A restart leaves a lowered `final_quorum` in force, although the runbook says that it resets it.

Five producers have lowered `final_quorum` from 4 to 3 to get through an outage. Later they restart the chain,
all five staying. docs/tasks/recovery.md ends: "A restart sets `final_quorum` back to its default", so they
take finality to need four again, and to survive a liar. It still needs only three, and with two producers
down a payment is called final.

The promise is D19. The cause is `Change::Restart(leavers) if leavers.is_empty() => {}` in `start_epoch`
(ledger/src/engine/changes.rs), and the same in `Epochs::followed_on`. That is a released rule, which
docs/reference/api.md states rightly, so it is the runbook and the promise that are wrong.
With --control one of six producers is left out by the restart.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.runbook import restart

net = Changing(5 + CONTROL)
assert net.change("--set", "final_quorum=4" if CONTROL else "final_quorum=3")
if CONTROL:
    net.stop(5)
restart(net, range(5), without=[5] * CONTROL)
assert all(net.whole(i) for i in range(5)) and net.reach(net.height() + 5)
chosen = net.chain()["params"]["final_quorum"]
say("after the restart, final_quorum is", chosen)
net.kill(3, 4)
paid = net.run("transfer", net.address() if CONTROL else someone("ann"), 5, "--timeout", "8s")
verdict(
    chosen is not None and paid.returncode == 0,
    "after a restart, three of five producers still make a payment final",
    "the restart has set final_quorum back to its default",
)
