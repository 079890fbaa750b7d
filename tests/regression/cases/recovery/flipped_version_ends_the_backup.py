"""One bit flips in the newest manifest of a continuous backup, in the digit of its version. That is read
before the checksum, so the manifest counts as one of another release and is not passed over. The node
backs up no more blocks, though sound manifests and every parcel are there. With --control the bit flips
in the middle of the manifest.
"""

import re

from harness.case import CONTROL, WORK, say, until, verdict
from harness.operating import await_backup, name_place
from harness.operators import Operators

place = WORK / "place"
net = Operators(1, start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 25)
net.stop()
newest = max(it for it in (place / "manifests").iterdir() if "#" not in it.name)
text = bytearray(newest.read_bytes())
version = re.search(rb'"version":\s*', text)
assert version
text[len(text) // 2 if CONTROL else version.end()] ^= 1
newest.write_bytes(text)
net.up()
due = net.height() + 5
goes_on = until(lambda: net.metrics(0).get("backup_height", 0) >= due, 20)
say(net.log(0, 5))
verdict(not goes_on, "the backup takes no more blocks", "the backup goes on")
