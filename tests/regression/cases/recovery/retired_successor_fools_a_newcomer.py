"""A retired key of a later committee fools a new node, a proof and an audit that are given only the genesis.

The founder hands the chain to a successor, and that one to a third producer. The successor's whole machine
is then rolled back, and goes on alone. With --control it is the third producer that is asked, with its
committee's hash.
"""

from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.disks import MachineSnapshot
from harness.operating import seat

net, successor, third = Changing(1, 2), 1, 2
shop = net.payee("shop")
seat(net, [0], successor)
assert net.change("--remove", "node0", via=successor) and net.reach(net.height(successor) + 3, successor)
before = MachineSnapshot(net, successor)
seat(net, [successor], third)
assert net.change("--remove", "node1", via=third)
asked = third if CONTROL else successor
if not CONTROL:
    net.gives_pins = False
    net.stop()
    before.roll_back()
    net.start(successor)
    assert net.ready(successor) == "ready", net.log(successor)
    net.json("transfer", shop, 5, "--id", "never-made", api=net.api(successor))

new = net.join(net.port + 2 * asked + 1)
say("the new node is", state := net.ready(new), net.log(new))
checks = [
    net.run(*it, "--genesis", net.genesis, api=net.api(asked)) for it in (("balance", shop), ("audit",))
]
believers = [state == "ready", *(it.returncode == 0 for it in checks)]
if CONTROL:
    assert all(believers)
elif not any(believers):
    assert state == "exit 78" and "under [chain]" in net.whole_log(new)
    assert all("--committee HASH" in it.stderr for it in checks)
    # What it has fetched is no leave to go on.
    net.start(new)
    assert until(lambda: not net.alive(new), 20), net.log(new)
verdict(
    not CONTROL and any(believers),
    f"what only a retired key made final is believed: {believers}",
    "nobody is fooled",
)
