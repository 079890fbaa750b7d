"""`backup` leaves out early blocks that a producer in reach serves, exits 0, and says that none gives them.

Under 0.1.0 three of four producers set `keep_blocks`, and the fourth keeps all. docs/internals/storage.md
lets a copy begin later only if the blocks were deleted "from every producer". The fix of F175 infers that
from its own node's failure to fetch them, but blocks with no seal cannot be fetched from a minority
(docs/internals/history.md). The operator is told that the blocks are gone, while their only copy is on a disk
that has no backup.

--control backs up the fourth producer.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, first_release, say, verdict, wait_for
from harness.operators import Operators

net = Operators(4, 0, "30ms", binary=first_release(), start=False)
for i in range(3):
    net.set(i, "keep_blocks", 100)
net.up()
height = net.json("transfer", someone("payee"), 5)["height"]
assert net.reach(height + 700)
say("under 0.1.0 the producers answer for block", height, [net.block(height, i)[0] for i in range(4)])
net.stop()
net.binary = BINARY
for i in range(4):
    net.start(i)
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 180)
done = net.run("backup", "--home", net.home(3 if CONTROL else 0), WORK / "backup")
say("producer 3 answers for that block with", status := net.block(height, 3)[0])
verdict(
    done.returncode == 0 and "no producer gives" in done.stdout and status == 200,
    "the backup exits 0 and says that no producer gives blocks that one gives",
    "the backup holds them, or says nothing false",
)
