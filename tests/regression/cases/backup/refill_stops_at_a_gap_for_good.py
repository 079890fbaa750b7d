"""A backup that is refilled stops for good at blocks that are gone, even once they have been given up.

A node has lost an old segment, and its bucket's server gets a new disk. The node begins again after the one
parcel that it has put since, with a manifest that promises every block from 1. It sends the old ones up to
the gap. The operator gives the gap up, as the manual says. But no manifest ever admits it, and the blocks
after it are never sent, even after a restart. The metric stays 0, `verify` fails, and a restore lacks blocks
that the node had all along. With --control the gap is given up before the bucket is emptied.
"""

import json

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.net import Net
from harness.objects import Bucket
from harness.operating import await_backup, lose_disks, name_place

PLACE, bucket = "s3://chain/a", Bucket()
net = Net(block_time="30ms", settings=["chain.keep_blocks=16"], start=False)
name_place(net, 0, PLACE, 64)
net.up()
await_backup(net, 0, 450)
net.stop()
net.files(0, "whole-*")[1].unlink()
net.up()
await_backup(net, 0, net.height())
if CONTROL:
    net.forget_missing(0)


def empty_before_a_parcel(verb: str, key: str) -> None:
    if verb == "PUT" and "/blocks/" in key:
        bucket.fault = lambda verb, key: None
        bucket.objects.clear()


bucket.fault = empty_before_a_parcel
wait_for(lambda: bucket.fault is not empty_before_a_parcel)
wait_for(lambda: any("/000000000001_" in it for it in list(bucket.objects)), 60, "the refill")
if not CONTROL:
    net.forget_missing(0)
height = net.height()
if not (is_saved := until(lambda: net.metrics().get("backup_height", 0) >= height, 30)):
    say(net.log(0, 3))
    net.stop()
    net.up()
    is_saved = until(lambda: net.metrics().get("backup_height", 0) >= height, 30)
say("the metric is", net.metrics()["backup_height"], "; block 200 answers", net.block(200)[0], net.log(0, 2))
net.run("backup", "verify", PLACE)
lose_disks(net)
lacking = json.loads(net.run("--json", "restore", "--partial", "--home", net.home(0), PLACE).stdout)[
    "lacking"
]
verdict(not is_saved, f"the backup never becomes whole, and lacks {lacking}", f"it lacks only {lacking}")
