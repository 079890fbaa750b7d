"""A bucket deletes single objects, but lacks the request that deletes many, as several S3 services do. The
node deletes even one object by that request. So nothing is ever deleted, every replaced part of the backup
stays, and the node warns every 5 s. With --control the bucket has that request.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.objects import Bucket
from harness.operating import await_backup, name_place
from harness.operators import Operators

bucket = Bucket()
bucket.fault = lambda verb, key: (400, "NotImplemented") if verb == "DELETE-MANY" and not CONTROL else None
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
await_backup(net, 0, 1)


def with_block_1() -> int:
    return sum("/000000000001_0000" in it for it in list(bucket.objects) if "/blocks/" in it)


wait_for(lambda: with_block_1() > 1, 90, "the joining of small objects")
first = min(it for it in list(bucket.objects) if "/blocks/" in it)
time.sleep(45)
say(net.whole_log(0).count("must be tried again"), "warnings", net.log(0))
verdict(first in bucket.objects, "a replaced object is still there 45 s on", "replaced objects are deleted")
