"""The whole bucket is down for 65 s while `restore` reads it, and is then sound again. A read is given up
after 60 s. The probe that is to tell an outage from a bad object is then itself repeated for 60 s, sees the
bucket come back, and so every object that was being read counts as damaged, without another try. `restore`
says that blocks are missing and advises `--partial`. With that flag, which any home or old backup among the
places now calls for, it succeeds without final blocks that the bucket holds. With --control the outage lasts
20 s. With --plain the flag is left out.
"""

import json
import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.load import bulk
from harness.objects import Bucket, Fault
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

bucket, place = Bucket(), "s3://chain/a"
net = Operators(1, block_time="500ms", start=False)
name_place(net, 0, place)
net.up()
# Enough parcels that the older ones move from the manifest to a list.
bulk(net, 50, 75)
wait_for(lambda: any("lists/blocks" in it for it in list(bucket.objects)), 90, "a list of parcels")
paid = net.json("transfer", someone("payee"), 5)["height"]
await_backup(net, 0, paid)
lose_disks(net)
assert net.json("backup", "verify", place)["final_height"] >= paid
listed = b"".join(body for name, (body, _) in bucket.objects.items() if "lists/blocks" in name)
began: list[float] = []


def outage(verb: str, key: str) -> Fault:
    if not began and verb == "GET" and "/blocks/" in key and key.removeprefix("a/").encode() in listed:
        began.append(time.time())
    is_down = began and time.time() < began[0] + (20 if CONTROL else 65)
    return (503, "ServiceUnavailable") if is_down else None


bucket.fault = outage
flags = [] if "--plain" in sys.argv else ["--partial"]
done = net.run("restore", "--json", "--home", net.home(0), *flags, place)
reached = json.loads(done.stdout)["final_height"] if done.returncode == 0 else None
say(f"the payment is in block {paid}, and the restore reached {reached}")
verdict(
    "is damaged" in done.stderr or (reached is not None and reached < paid),
    f"a sound backup is called damaged; the restore reached {reached} of {paid} blocks",
    "the restore was whole, or failed and blamed the bucket",
)
