"""`restore --partial` takes a home back by 500 final blocks, although its node could have started from it.

A lone producer has given up a segment. Its file `checkpoints` is lost, which a start makes again from the
sound state. Its operator restores an old backup instead, and adds --partial as the refusal advises.
`restore` sees no state in the home, and lists the backup's in its place. The node then waits before that
gap, even with --trust-disk, until someone thinks of deleting `checkpoints` again. With --control nothing is
restored.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.operators import Operators

net = Operators(1, 0, "30ms", settings=["chain.keep_blocks=16"])
assert net.reach(100)
saved = net.json("backup", "--home", net.home(0), WORK / "old")["final_height"]
assert net.reach(saved + 400)
net.stop()
net.files(0, "whole-*")[saved // 64 + 2].unlink()
net.up()
net.forget_missing(0)
assert net.reach(net.json("transfer", someone("shop"), 5)["height"] + 100)
last = net.height()
net.stop()

(net.home(0) / "data/chain/checkpoints").unlink()
if not CONTROL and net.run("restore", "--home", net.home(0), WORK / "old").returncode:
    net.run("restore", "--home", net.home(0), WORK / "old", "--partial")
net.start(0, trust_disk=True)
state = net.ready(0, 40)
say(state, net.log(0, 3))
is_back = state == "ready" and net.balance(someone("shop")) == 5_000_000
verdict(not is_back, f"the restore has taken the node from block {last} to: {state}", "the node goes on")
