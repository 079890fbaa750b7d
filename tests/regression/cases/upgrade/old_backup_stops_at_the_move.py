"""A chain of 0.4.0 moves to rules 5, and makes a payment final. Its node is stopped, and a job that still has
0.4.0 backs the home up.

That release cannot decode the blocks of rules 5. It succeeds, with a manifest that ends at the move, and
today's `verify` rejects the backup. With --control this release makes the backup.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, fourth_release, verdict
from harness.net import Net
from harness.operating import change

net = Net(block_time="200ms", binary=fourth_release())
net.upgrade()
change(net, [0], "--rules", 5)
paid = net.json("transfer", someone("shop"), 5)["height"]
net.stop()
net.binary = BINARY if CONTROL else fourth_release()
if net.run("backup", "--home", net.home(0), WORK / "backup").returncode != 0:
    verdict(False, "", "the backup is refused")
net.binary = BINARY
is_sound = net.run("backup", "verify", WORK / "backup").returncode == 0
is_whole = is_sound and net.json("backup", "verify", WORK / "backup")["final_height"] >= paid
verdict(not is_whole, "the backup has succeeded, and is not whole", "the backup is whole")
