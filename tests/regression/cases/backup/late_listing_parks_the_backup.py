"""A bucket's listing is now and then two seconds behind, as on stores whose listings are only eventually
consistent. The node takes its own previous manifest for a second writer's, and stands back. That pause
doubles each time, up to ten minutes, and never shrinks. After seven such moments, the backup stops for a
minute though the bucket is well, and losing the disk then loses that minute. With --control the bucket is
down for those moments instead.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.objects import Bucket
from harness.operating import await_backup, name_place
from harness.operators import Operators

bucket = Bucket()
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
for _ in range(7):
    await_backup(net, 0, net.height() + 2)
    if CONTROL:
        bucket.fault = lambda verb, key: (503, "ServiceUnavailable")
    else:
        bucket.listing_lag = 2
    time.sleep(1.2)
    bucket.fault, bucket.listing_lag = lambda verb, key: None, 0

last = net.height()
has_caught_up = until(lambda: net.metrics(0)["backup_height"] >= last, 30)
say(f"the chain is at {net.height()}, and the backup at {net.metrics(0)['backup_height']:.0f}", net.log(0))
verdict(
    not has_caught_up,
    "30 s after the bucket's last late listing, the backup has not gone on",
    "the backup went on",
)
