"""A restore that ends before a gap goes by the producers from after it.

The bucket is away while a segment is lost and node0 leaves the chain. The backup is crossing that gap when
all disks are lost. `restore --partial` rightly ends before the gap, where node0 and node1 are the producers
and both are needed. But it says that node1 alone is, and gives node0 no history. With --control node0 does
not leave.
"""

import json

from harness.case import CONTROL, verdict, wait_for
from harness.changing import Changing
from harness.objects import Bucket
from harness.operating import await_backup, change, lose_disks, name_place

PLACE, bucket = "s3://chain/a", Bucket()
net = Changing(2, block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
name_place(net, 1, PLACE, 64)
net.up()
await_backup(net, 1, 200)
bucket.fault = lambda verb, key: (503, "ServiceUnavailable")
lost = net.height() // 64 + 1
assert net.reach(64 * (lost + 3))
if not CONTROL:
    change(net, [1, 0], "--remove", "node0")
assert net.reach(64 * (lost + 6), 1)
net.stop()
for i in 0, 1:
    for file in net.files(i, f"whole-{lost:09}") + net.files(i, f"piece-{lost:09}*"):
        file.unlink()
    net.json("history", "forget", "--home", net.home(i), "--from", 64 * lost + 1, "--to", 64 * lost + 64)
net.up()
height = net.height(1)


def sent_height() -> int:
    last = max(it for it in list(bucket.objects) if "/manifests/" in it)
    return int(json.loads(bucket.objects[last][0])["backup"]["contents"]["final_height"])


# The new state is still on its way when the disks are lost.
bucket.fault = lambda verb, key: (503, "SlowDown") if verb == "PUT" and "/state/" in key else None
wait_for(lambda: sent_height() >= height, 60, "the backup's passing the gap")
lose_disks(net)
done = json.loads(net.run("--json", "restore", "--partial", "--home", net.home(0), PLACE).stdout)
assert done["final_height"] <= 64 * lost
names = [it["name"] for it in done["producers"]]
verdict(len(names) != 2, f"the restore names the producers {names}, and writes {done['segments']} segments")
