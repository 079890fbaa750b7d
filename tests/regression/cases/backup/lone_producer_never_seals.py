"""A lone producer is restored from a backup and a follower's later blocks, with a gap between them that is
then given up. Some receipts of the segment that is not yet complete stay unverified. The producer has all of
that segment's blocks, but never seals it. So it counts a lacking segment for good, no follower can fetch
those blocks, and a follower's continuous backup waits at them for ever. With --control states are saved at
the ends of segments, so that the open one has no unverified receipt.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import lose_disks, name_place
from harness.operators import Operators
from harness.runbook import follow

settings = ["chain.keep_blocks=64", f"chain.checkpoint_blocks={64 if CONTROL else 16}"]
net = Operators(1, 1, "30ms", settings=settings)
assert net.reach(20)
net.json("backup", "--home", net.home(0), WORK / "old")
assert net.reach(4 * 64 + 50, 1)
lose_disks(net, 0)
net.json("backup", "--partial", "--home", net.home(1), WORK / "newer")
net.restore(0, "--partial", WORK / "old", WORK / "newer")
net.start(0, trust_disk=True)
follow(net, 1)
net.forget_missing(0, 1)
assert net.reach(8 * 64, 1)

net.stop(1)
name_place(net, 1, WORK / "continuous")
net.start(1)
has_begun = until(lambda: net.metrics(1).get("backup_height"), 80)
say("the producer holds", net.get("/v1/holdings"), net.log(1))
verdict(
    not has_begun or not net.whole(0, 5),
    "the producer never seals a segment that it holds, and the follower's backup never begins",
    "every segment that the producer holds is sealed and backed up",
)
