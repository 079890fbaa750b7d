"""One bit flips in the newest manifest of a continuous backup while its node is stopped. Some sound manifests
lie beside it, and every parcel is there. The manual says that the node sends again whatever is missing,
changed or unreadable. But it never backs up another block, since `catalog::latest` tries no earlier manifest.
With --control the manifest is lost altogether, which the node gets over at once.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, name_place
from harness.operators import Operators

place = WORK / "place"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 25)
net.stop()
*earlier, newest = sorted(it for it in (place / "manifests").iterdir() if "#" not in it.name)
say(len(earlier), "earlier manifests are sound")
if CONTROL:
    newest.unlink()
else:
    text = bytearray(newest.read_bytes())
    text[len(text) // 2] ^= 1
    newest.write_bytes(text)
net.up()
due = net.height() + 5
goes_on = until(lambda: net.metrics(0).get("backup_height", 0) >= due, 45)
say(net.log(0, 2))
net.run("backup", "verify", place)
verdict(not goes_on, "the backup is not mended, and takes no more blocks", "the backup goes on")
