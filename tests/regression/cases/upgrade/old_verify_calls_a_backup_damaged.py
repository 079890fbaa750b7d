"""A chain of 0.4.0 moves to rules 5, and is backed up. The machine that keeps the backups runs no node, and
still checks them with 0.4.0.

The backup still has disk format 4, so 0.4.0 reads on. It calls the sound backup damaged, and does not ask for
a later release. With --control the chain stays on rules 4.
"""

from harness.case import CONTROL, WORK, fourth_release, verdict
from harness.net import Net
from harness.operating import change

net = Net(block_time="100ms", binary=fourth_release())
net.upgrade()
if not CONTROL:
    change(net, [0], "--rules", 5)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("backup", "verify", WORK / "backup")
net.binary = fourth_release()
said = net.run("backup", "verify", WORK / "backup").stderr
verdict("is damaged" in said, "a sound backup is called damaged", "nothing is called damaged")
