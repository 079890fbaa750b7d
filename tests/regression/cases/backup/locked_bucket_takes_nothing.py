"""A bucket has Object Lock with a default retention, as buckets for backups often do. S3 then takes an object
only with a checksum. The node sends none and has no setting for one, so its backup never begins. With
--control the bucket has no lock.
"""

from harness.case import CONTROL, say, until, verdict
from harness.objects import Bucket
from harness.operating import name_place
from harness.operators import Operators

bucket = Bucket()
bucket.needs_checksums = not CONTROL
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
has_begun = until(lambda: net.metrics(0)["backup_height"] > 0, 20)
say(*(it[-120:] for it in net.whole_log(0).splitlines() if "WARN" in it))
verdict(not has_begun, "nothing can be backed up to a bucket with Object Lock", "the backup has begun")
