"""No backup begins in a bucket that answers 403 in place of 404 for an object that does not exist.

Some services do that for a key that may get, list, put and delete only under its own prefix. The node's first
look for genesis.json fails, although its listing has just shown that the place is empty. A key that may get
nothing must still be told so. With --control a missing object gets 404.
"""

from harness.case import CONTROL, say, until, verdict
from harness.objects import Bucket
from harness.operating import lose_disks, name_place
from harness.operators import Operators

bucket = Bucket()
DENIED = 403, "AccessDenied"
if not CONTROL:
    bucket.fault = lambda verb, key: DENIED if verb == "GET" and key not in bucket.objects else None
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a", 20)
net.up()
height = until(lambda: net.metrics().get("backup_height"), 30)
say(f"the chain is at {net.height()}, and the bucket has {len(bucket.objects)} objects", net.log(0))
if not height:
    verdict(True, "the backup never began")
lose_disks(net)
assert net.json("restore", "--home", net.home(0), "s3://chain/node-a")["final_height"] >= height
bucket.fault = lambda verb, _: DENIED if verb == "GET" else None
said = net.run("backup", "verify", "s3://chain/node-a").stderr
verdict("403" not in said or "is damaged" in said, "a denial is called damage", "the backup works")
