"""A restart that says "losses: none" drops a final change, and gives a removed producer its seat back.

Five producers remove one whose key was stolen. The deciding block is final, and every node logs that. The
power fails before the next block. The operators restart the chain from sound disks, and `assemble` finds that
nothing is lost. The only sign is the thief's name among those who stay. Afterwards the stolen key has its
seat, and the chain has no trace of the removal. A change of parameters or rules is dropped with no sign at
all.

The promises are that a decided change cannot be withdrawn and takes effect when its block is final
(docs/reference/changes.md), and that a restart drops only open proposals (docs/tasks/recovery.md). The cause
is `assemble` in replica/src/restart/assemble.rs, which takes the base's committee, ignores the card's
`decided`, and reports no loss. With --control the power fails a few blocks later.
"""

import json

from harness.case import CONTROL, say, verdict, wait_for
from harness.changing import Changing
from harness.runbook import card, join, try_assemble

net, stayers = Changing(5, 0, "2s"), range(4)
first, *others = (net.home(i) / "key.json" for i in stayers)
proposal = net.json("chain", "propose", "--remove", "node4", key=first)["proposal"]
for key in others:
    net.json("chain", "approve", proposal, "--wait", "none", key=key)
wait_for(lambda: all("a change of the chain is final" in net.whole_log(i) for i in range(5)))
if CONTROL:
    assert net.reach(net.height() + 3)
net.kill(*range(5))

cards = [card(net, i) for i in stayers]
told = net.run("chain", "restart", "assemble", "--home", net.home(0), "--out", net.dir / "shown", *cards)
if told.returncode or "decided" in told.stdout + told.stderr:
    verdict(False, "the operators were told of the decided change")
hash = json.loads(try_assemble(net, cards).stdout)["hash"]
for i in stayers:
    join(net, i, hash)
    net.start(i)
assert all(map(net.whole, stayers)) and net.reach(net.height() + 5)
say("the seats are", net.seats(), "and the changes", [it["change"] for it in net.chain()["changes"]])
verdict(
    4 in net.seats(), "a lossless restart has undone the final removal of a producer", "the removal stands"
)
