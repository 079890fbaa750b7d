"""After a power cut on the sender's machine, a new `transfer` exits 0, reports success and pays nothing.

A `transfer` ends, shows its outcome and exits 0. It removes its note of the payment, but does not sync the
removal. The power fails in the next seconds, and the note is back. The next like payment, however much later,
is taken for a rerun of a command "that did not see it end". --control lets the disk be synced before the cut.
"""

import os
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.disks import Disk
from harness.net import Net

net, disk, payee = Net(), Disk("client"), someone("landlord")
disk.prove()
os.environ["XDG_STATE_HOME"] = str(disk.path / "state")
first = net.run("transfer", payee, 100)
time.sleep(2)
assert first.returncode == 0
if CONTROL:
    disk.sync()
disk.cut()
say("the power was cut 2 s later; notes on the disk:", len(list(disk.path.rglob("*.json"))))
second = net.run("transfer", payee, 100)
paid = net.balance(payee) // 10**6
lost = second.returncode == 0 and paid != 200
verdict(lost, f"two payments of 100 exited with 0 and {second.returncode}, and the payee has {paid}")
