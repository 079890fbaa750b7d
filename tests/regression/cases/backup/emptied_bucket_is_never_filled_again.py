"""A bucket loses its objects under a running node, as when its server gets a new disk. The manual says that
the node sends again whatever is missing. But it puts one more parcel before it looks for its manifest, and
then refuses the bucket for that parcel, as "not an empty folder". Nothing is backed up any more, even after a
restart. With --control the node is stopped while the bucket is emptied.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.objects import Bucket
from harness.operating import await_backup, name_place
from harness.operators import Operators

bucket = Bucket()
net = Operators(1, block_time="2s", start=False)
name_place(net, 0, "s3://chain/a")
net.up()
await_backup(net, 0, net.height() + 2)
if CONTROL:
    net.stop()
last = max(it for it in bucket.objects if "/manifests/" in it)
bucket.objects.clear()
say("the bucket has lost everything up to", last)
if not CONTROL:
    wait_for(lambda: bucket.objects, 30, "the next put")
    until(lambda: "not an empty folder" in net.whole_log(0), 10)
    say(net.log(0, 2))
    net.stop()
net.up()
height = net.height()
is_saved = until(lambda: net.metrics(0).get("backup_height", 0) >= height, 20)
say(list(bucket.objects)[:3], net.log(0, 2))
verdict(
    not is_saved, "the node refuses the bucket for a parcel that it put there", "the backup is whole again"
)
