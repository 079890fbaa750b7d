"""A bucket still takes and lists objects, but refuses the node's reads of them, as when its key may encrypt
with the bucket's KMS key and not decrypt. An absent object still gives 404. So every object counts as
damaged, also the list that each repair has just written, and the node sends its whole history again every
two seconds, without end. The parcels behind each unreadable list are not deleted, so the bucket grows until
it is full. With --control reads work.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.load import bulk
from harness.objects import Bucket, Fault
from harness.operating import name_place
from harness.operators import Operators

bucket = Bucket()
net = Operators(1, block_time="500ms")
bulk(net, 4, 4)
assert net.reach(net.height() + 4)
net.stop()


def fault(verb: str, key: str) -> Fault:
    return (403, "AccessDenied") if verb == "GET" and key in bucket.objects and not CONTROL else None


def megabytes() -> int:
    return sum(len(body) for body, _ in list(bucket.objects.values())) >> 20


bucket.fault = fault
name_place(net, 0, "s3://chain/a")
net.up()
for _ in range(6):
    time.sleep(10)
    say(megabytes(), "MiB are in the bucket")
say(len(net.whole_log(0).splitlines()), "lines are in the log", net.log(0, 2))
verdict(megabytes() > 60, f"a chain of 4 MiB has put {megabytes()} MiB there in a minute", "it stays small")
