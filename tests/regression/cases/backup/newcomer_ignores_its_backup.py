"""A producer that got its seat after the genesis accepts `--trust-disk` on an empty disk, though its own
continuous backup has later blocks. It starts as a follower, and only a node that starts as a producer looks.
Here its vote is needed, so the chain goes on from an older backup and a final payment is undone.
With --control a founder has that backup. It refuses, and the chain waits.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, lose_disks, name_place, seat
from harness.operators import Operators

keeper, other = (0, 1) if CONTROL else (1, 0)
net = Operators(1, 1, start=False)
name_place(net, keeper, WORK / "continuous")
net.up()
seat(net, [0], 1)
net.json("backup", "--home", net.home(0), WORK / "single")
paid = net.json("transfer", someone("payee"), 5)
await_backup(net, keeper, paid["height"] + 3)
say(f"a payment is final in block {paid['height']}, and in the continuous backup of producer {keeper}")

lose_disks(net)
old = net.json("restore", "--home", net.home(other), WORK / "single")["final_height"]
for i in range(2):
    net.start(i, trust_disk=True)
went_on = until(lambda: net.height(other) > old + 5, 25)
say("the producers are", net.states(), net.log(keeper, 4))
verdict(
    went_on and net.balance(someone("payee")) == 0,
    f"the chain went on from block {old} with that producer's vote, and the payee has nothing",
    "no block that a producer had backed up was given up",
)
