"""One sector of a follower's state file goes bad. The follower has that state in memory and runs on. Its
continuous backup takes the file for changed, and replaces its own sound copy with the damaged one. No log or
metric tells. This chain has given up its first blocks, so nothing can be restored, though
`marrowgate_backup_height` is current. A single backup refuses such damage. With --control the follower's disk
is sound.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators
from harness.signing import Account, transfer

net = Operators(1, 1, "30ms", settings=["chain.keep_blocks=64"])
net.ended(Account(net).send(*(transfer(someone(str(it)), 1000) for it in range(2000)))[-1])
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 65 for i in range(2)))
net.stop()
net.files(0, "whole-*")[0].unlink()
for i in range(2):
    net.json("history", "forget", "--home", net.home(i), "--from", 1, "--to", 64)
name_place(net, 1, WORK / "place", state_blocks=64)
net.up()
await_backup(net, 1, net.height())
net.run("backup", "verify", WORK / "place")

if not CONTROL:
    with open(net.files(1, "state-*.pack")[0], "r+b") as pack:
        pack.seek(8 * 4096)
        pack.write(bytes(4096))
later = net.height() + 300
until(lambda: net.metrics(1).get("backup_height", 0) >= later, 30)
promised = net.metrics(1).get("backup_height", 0)
say(f"marrowgate_backup_height is {promised:.0f}, and the follower's log ends with", net.log(1, 2))

lose_disks(net)
done = net.run("restore", "--home", net.home(0), WORK / "place")
if done.returncode:
    net.run("restore", "--partial", "--home", net.home(0), WORK / "place")
verdict(
    promised and done.returncode,
    "the backup restores none of what its metric promised",
    "the metric was true",
)
