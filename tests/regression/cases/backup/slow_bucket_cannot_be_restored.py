"""The link to a bucket carries 4 Mbit/s. `restore` asks for eight objects at once, and gives each a time
limit that assumes 1 Mbit/s for it alone. So it fails while all are arriving, says that the bucket has not
answered, and keeps nothing for the next try. With --control the link carries 16 Mbit/s.
"""

from harness.bucket import Bucket
from harness.case import CONTROL, verdict
from harness.load import bulk
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

bucket = Bucket()
net = Operators(1, start=False)
name_place(net, 0, "s3://chain/node-a")
net.up()
await_backup(net, 0, 1)
bulk(net, 30, 10)
await_backup(net, 0, net.height() + 2)
lose_disks(net)

bucket.bytes_a_second = 2_000_000 if CONTROL else 500_000
done = net.run("restore", "--home", net.home(0), "s3://chain/node-a")
verdict(done.returncode, "a sound backup cannot be restored over a steady link", "it was restored")
