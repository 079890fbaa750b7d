"""A copy of a continuous backup lacks its last manifests, so its later parcels lie beyond the last one.
`verify` shows that it holds a payment. The producer is restored from an earlier single backup, with that copy
as `backup.to`. It should refuse `--trust-disk`, since its backup has later blocks. It goes on, replaces those
final blocks, and then deletes their only copy as strays. With --control the copy has all its manifests.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

place, payee = WORK / "place", someone("payee")
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 10)
copied = set((place / "manifests").iterdir())
net.json("backup", "--home", net.home(0), WORK / "single")
paid = net.json("transfer", payee, 5)["height"]
await_backup(net, 0, paid + 10)
lose_disks(net)
for manifest in [] if CONTROL else set((place / "manifests").iterdir()) - copied:
    manifest.unlink()
say(f"the payment is in block {paid}, and verify finds", net.json("backup", "verify", place)["final_height"])
parcel = max(it for it in place.glob("blocks/*/*") if int(it.name.split("_")[0]) <= paid)

net.restore(0, WORK / "single")
net.start(0, trust_disk=True)
if net.ready(0) != "ready":
    verdict(False, "the producer refuses to go on without its backup's blocks")
is_deleted = until(lambda: not parcel.exists(), 45)
verdict(net.balance(payee) == 0, f"the payment is lost{', and its parcel deleted' * is_deleted}")
