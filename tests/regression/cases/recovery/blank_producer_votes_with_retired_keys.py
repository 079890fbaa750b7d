"""A producer that has lost its data votes on a false chain, though it knows a later committee.

One of four producers leaves. The whole machines of three, the leaver's too, are then rolled back to before
that, and go on. The fourth has lost its data, but its home remembers the true committee. With --control
nothing is rolled back.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing
from harness.disks import MachineSnapshot
from harness.operating import lose_disks

net, blank = Changing(4), 3
net.gives_pins = False
before = MachineSnapshot(net, 0, 1, 2)
assert net.change("--remove", "node0", via=1)
pin, file = net.chain(1)["committee"], net.home(blank) / "committee"
wait_for(lambda: file.exists() and pin in file.read_text(), 20, "the home's pin")
lose_disks(net, blank)
if not CONTROL:
    net.kill(0, 1, 2)
    before.roll_back()
    for i in range(3):
        net.start(i)
net.start(blank)
assert net.reach(net.height(1) + 5, 1) and net.reach(net.height(1), blank), net.log(blank, 5)
# Its own metric says nothing until it is ready. So the chain is left to depend on its votes.
until(lambda: net.metrics(blank).get("voting") == 1, 30 if CONTROL else 3)
net.kill(2)
votes = net.reach(net.height(1) + 5, 1, 30 if CONTROL else 4)
say(net.states(), net.log(blank, 3))
assert votes if CONTROL else f"has never had committee {pin}" in net.whole_log(blank) or votes
verdict(
    votes and not CONTROL,
    "a blank producer votes on a chain that has never had its committee",
    "it votes only on the true chain",
)
