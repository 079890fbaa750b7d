"""One object of a continuous backup cannot be read, as when a bucket's rule has moved it to cold storage, or
its disk has a bad sector. An older single backup has the same blocks. `restore` is given both and restores
nothing, even with --partial, so every later block is out of reach. With --control the same object is missing
instead.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.objects import Bucket
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

bucket, place = Bucket(), "s3://chain/node-a"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 20)
net.json("backup", "--home", net.home(0), WORK / "older")
paid = net.json("transfer", net.payee("shop"), 5)["height"]
await_backup(net, 0, paid + 5)
lose_disks(net)

oldest = min(it for it in bucket.objects if "/blocks/" in it)
say("the object is", oldest, "and the payment is in block", paid)
error = (404, "NoSuchKey") if CONTROL else (403, "InvalidObjectState")
bucket.fault = lambda verb, key: error if (verb, key) == ("GET", oldest) else None
words = ("restore", "--home", net.home(0), place, WORK / "older")
has_failed = net.run(*words).returncode and net.run(*words, "--partial").returncode
verdict(
    has_failed,
    "one unreadable object stops a restore, though another backup has its blocks",
    "it was restored",
)
