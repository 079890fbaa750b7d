"""A continuous backup takes no more blocks once all its manifests are damaged.

Every parcel is there, and the node has every block. It must go on, and the backup must restore all that it
then promises. With --control one manifest stays sound.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, lose_disks, name_place
from harness.operators import Operators

place = WORK / "place"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 25)
net.stop()
for manifest in sorted(it for it in (place / "manifests").iterdir() if "#" not in it.name)[CONTROL:]:
    manifest.write_bytes(bytes(manifest.stat().st_size))
net.up()
due = net.height() + 5
goes_on = until(lambda: net.metrics(0).get("backup_height", 0) >= due, 45)
say(net.log(0, 4))
if goes_on:
    lose_disks(net, 0)
    assert net.json("restore", "--home", net.home(0), place)["final_height"] >= due
verdict(not goes_on, "the backup takes no more blocks", "the backup goes on")
