"""`transfer --id` pays a Greek name again when it is written in capitals.

Greek drops its accents in capitals, so `Μισθός` is `ΜΙΣΘΟΣ`. The treasury's `skeleton` knows that, and a
test of it says so, but `folded` in payments/src/name.rs keeps the accent. Its test passes because it
spells the word without one. With --control the capitals keep the accent, as nobody writes them.
Release 0.3.0 makes the first payment, since no new one has such a name.
"""

from harness.addresses import someone
from harness.case import CONTROL, third_release, verdict
from harness.net import Net

net, staff = Net(binary=third_release()), someone("staff")
net.json("transfer", staff, 10, "--id", "Μισθός")
net.upgrade()
assert net.run("transfer", staff, 10, "--id", "ΜΙΣΘΌΣ" if CONTROL else "ΜΙΣΘΟΣ").returncode == 0
verdict(net.balance(staff) > 10**7, "a name and its capitals were each paid", "the name was paid once")
