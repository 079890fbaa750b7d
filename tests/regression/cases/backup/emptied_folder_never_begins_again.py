"""A running node's folder for its backup is emptied, as when its volume is replaced. The log and the
manual say to delete `data/backup-place` to begin a new backup there. But the node has already put one more
parcel into the empty folder, so it now refuses it for good as "not an empty folder", and nothing is backed
up. With --control the node is stopped while the folder is emptied.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, name_place
from harness.operators import Operators

place = WORK / "place"
net = Operators(1, block_time="2s", start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 3)
if CONTROL:
    net.stop()
place.rename(WORK / "gone")
place.mkdir()
if CONTROL:
    net.up()
until(lambda: "To begin a new backup there" in net.whole_log(0), 10)
say(net.log(0, 2))
net.stop()
(net.home(0) / "data/backup-place").unlink(missing_ok=True)
net.up()
has_begun = until(lambda: net.metrics(0).get("backup_height", 0) > 0, 15)
say([str(it) for it in place.rglob("*") if it.is_file()][:3], net.log(0, 6))
verdict(not has_begun, "the node refuses the folder for a parcel that it put there", "a new backup has begun")
