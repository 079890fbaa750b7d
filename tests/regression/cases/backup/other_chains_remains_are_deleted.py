"""A continuous backup adopts what is left of another chain's, and deletes it.

One chain's folder has lost its genesis, its manifests, its writer and its parcels, and still has the state,
which may be the last copy of the balances. A node of another chain is given that folder by mistake. It begins
a backup there, and takes the old objects for strays. With --control the folder still has its genesis.
"""

import shutil

from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net
from harness.operating import await_backup, name_place

place = WORK / "place"
old = Net(block_time="30ms", start=False)
name_place(old, 0, place, 64)
old.up()
await_backup(old, 0, 10)
assert until(lambda: any(place.glob("lists/state*")), 60)
old.stop()
for folder in "manifests", "writer", "blocks":
    shutil.rmtree(place / folder)
if not CONTROL:
    (place / "genesis.json").unlink()
before = set(place.rglob("*"))

net = Net(block_time="30ms", start=False)
name_place(net, 0, place, 64)
net.up()
assert until(lambda: "not an empty folder" in net.whole_log(0) or any(place.glob("manifests/*")), 60)
say(net.log(0, 2))
verdict(set(place.rglob("*")) != before, "the node has adopted another chain's place", "it leaves it alone")
