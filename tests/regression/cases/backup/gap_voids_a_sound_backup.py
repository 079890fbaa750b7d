"""A continuous backup that has been sound for long restores nothing at all, while it catches up over a gap.

The bucket is away for a while. Meanwhile the node loses a segment that the backup has not had yet, and its
operator gives that up, as the manual says. The bucket returns. The node puts a manifest with the gap at once,
but a state from after the gap only when it has sent every block up to the present. It loses its disk before
that. `restore` says that the backup "can restore no block yet", even with --partial, though it still holds
the state and all the blocks that its metric had promised. With --control no segment is lost.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.objects import Bucket
from harness.operating import await_backup, lose_disks, name_place

PLACE, bucket = "s3://chain/a", Bucket()
net = Net(block_time="20ms", settings=["chain.keep_blocks=16"], start=False)
name_place(net, 0, PLACE, 64)
net.up()
await_backup(net, 0, net.json("transfer", someone("shop"), 5)["height"] + 100)
promised = int(net.metrics()["backup_height"])
bucket.fault = lambda verb, key: (503, "ServiceUnavailable")
segment = net.height() // 64 + 1
assert net.reach(64 * (segment + 6))
net.stop()
if not CONTROL:
    net.files(0, "whole-*")[segment].unlink()
net.up()
if not CONTROL:
    net.forget_missing(0)


def sent_height() -> int:
    last = max(it for it in list(bucket.objects) if "/manifests/" in it)
    return int(json.loads(bucket.objects[last][0])["backup"]["contents"]["final_height"])


# The new state is still on its way when the disk is lost.
bucket.fault = lambda verb, key: (503, "SlowDown") if verb == "PUT" and "/state/" in key else None
wait_for(lambda: sent_height() > 64 * (segment + 1), 60, "the backup's passing the segment")
lose_disks(net)
bucket.fault = lambda verb, key: None
say("the metric had promised block", promised, "and the last manifest has block", sent_height())
done = net.run("--json", "restore", "--partial", "--home", net.home(0), PLACE)
restored = 0 if done.returncode else json.loads(done.stdout)["final_height"]
verdict(restored < promised, f"the backup restores {restored} of its {promised} blocks", "it restores")
