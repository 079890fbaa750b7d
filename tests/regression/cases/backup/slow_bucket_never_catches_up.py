"""A node's link to its bucket carries 0.5 Mbit/s, which is plenty for its chain. After an outage it sends all
that it has missed as one object, and gives that a time limit which assumes twice the speed. It sends the same
object again for ever, and the backup never catches up. With --control the same blocks meet no outage.
"""

from harness.bucket import Bucket
from harness.case import CONTROL, say, until, verdict
from harness.load import bulk
from harness.operating import await_backup, name_place
from harness.operators import Operators

bucket = Bucket()
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
await_backup(net, 0, 70)
bucket.bytes_a_second, bucket.is_down = 62_500, not CONTROL
bulk(net, 2, 40)
bucket.is_down, last = False, net.height()

has_caught_up = until(lambda: net.metrics(0).get("backup_height", 0) >= last, 100)
say(f"the chain is at {net.height()}, and the backup at {net.metrics(0)['backup_height']:.0f}", net.log(0))
verdict(
    not has_caught_up, "blocks that the link carries in 35 s were not saved in 100 s", "the backup caught up"
)
