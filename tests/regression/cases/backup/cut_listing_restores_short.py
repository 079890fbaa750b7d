"""A store pages its listings only in S3's first way: it says that a listing is cut short, and gives no token.
The first page is taken for the whole. Once the manifests fill it, `backup_height` goes on rising, but `backup
verify` calls the backup sound at an old block, and `restore` succeeds without a final payment. A page has 40
objects here, for the usual 1,000. With --control the store gives tokens.
"""

from harness.case import CONTROL, capture, say, until, verdict
from harness.objects import Bucket
from harness.operating import lose_disks, name_place
from harness.operators import Operators

bucket, place = Bucket(), "s3://chain/node-a"
bucket.page, bucket.gives_tokens = 40, CONTROL
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
assert net.reach(215)
paid = net.json("transfer", net.payee("shop"), 5)["height"]
is_promised = until(lambda: net.metrics(0)["backup_height"] >= paid, 40)
say(f"the payment is in block {paid}, and backup_height is {net.metrics(0)['backup_height']:.0f}", net.log(0))
lose_disks(net)

net.run("backup", "verify", place)
done = net.run("restore", "--home", net.home(0), place)
is_short = done.returncode == 0 and int(capture(r"up to final block (\d+)", done.stdout)) < paid
verdict(
    is_promised and is_short,
    "restore succeeds without blocks that the metric promised",
    "nothing was left out",
)
