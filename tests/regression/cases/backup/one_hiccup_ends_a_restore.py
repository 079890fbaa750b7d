"""`restore` gives up all that it has fetched if one request to the bucket gets no answer for 10 s. It never
asks again, although the next request would be answered at once. Here one request in 40 is lost, and three
restores in a row fail. With --throttle the bucket instead says "slow down" for 3 s. With --control no request
is lost.
"""

import itertools
import sys
import time

from harness.case import CONTROL, say, verdict
from harness.load import bulk
from harness.objects import Bucket, Fault
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

bucket, place = Bucket(), "s3://chain/node-a"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
bulk(net, 22, 45)
await_backup(net, 0, net.height())
lose_disks(net)
say("the backup has", sum("/blocks/" in it for it in bucket.objects), "objects of blocks")
count, busy_until = itertools.count(1), 0.0


def fault(verb: str, key: str) -> Fault:
    global busy_until
    if verb == "GET" and next(count) % 40 == 0 and not CONTROL:
        if "--throttle" in sys.argv:
            busy_until = time.time() + 3
        else:
            time.sleep(600)
    return (503, "SlowDown") if time.time() < busy_until else None


def fails() -> bool:
    time.sleep(3)
    return net.run("restore", "--home", net.home(0), place).returncode != 0


bucket.fault = fault
verdict(all(fails() for _ in range(3)), "a sound backup was not restored in three tries", "it was restored")
