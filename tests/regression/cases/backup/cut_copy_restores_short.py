"""A copy of a busy chain's continuous backup, made in the order of the names, is cut short among
`manifests/`. It has every block, but its last manifest is an old one. `restore` follows that one and
succeeds. It neither takes nor mentions the later blocks that lie in the copy, so a final payment is lost.
With --control the copy is cut short just after the manifests.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.load import bulk
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

place, copy = WORK / "place", WORK / "copy"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
bulk(net, 15, 15)
paid = net.json("transfer", someone("payee"), 5)
await_backup(net, 0, paid["height"])
lose_disks(net)

manifests = sorted((place / "manifests").iterdir())
last = manifests[-1 if CONTROL else len(manifests) // 2]
for file in sorted(it for it in place.rglob("*") if it.is_file() and it <= last):
    (copy / file.relative_to(place)).parent.mkdir(parents=True, exist_ok=True)
    shutil.copy(file, copy / file.relative_to(place))
say(f"the payment is in block {paid['height']}, and the copy has {max((copy / 'blocks').glob('*/*')).name}")

net.run("backup", "verify", copy)
done = net.run("restore", "--home", net.home(0), copy)
reached = done.returncode == 0 and int(capture(r"final block (\d+)", done.stdout))
verdict(
    done.returncode == 0 and reached < paid["height"],
    f"the restore succeeded at block {reached}, and passed over the later blocks in the copy",
    "the restore took every block, or refused",
)
