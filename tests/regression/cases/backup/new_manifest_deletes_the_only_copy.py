"""A continuous backup's manifests are all damaged, and its node has lost an old segment. The node goes on
with a new manifest, which promises all blocks and names none. It cannot send the lost ones again, yet it
deletes the old parcels, which were their only copy. With --control the manifests stay sound.
"""

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.net import Net
from harness.operating import await_backup, name_place

place = WORK / "place"
net = Net(block_time="20ms", settings=["chain.keep_blocks=16"], start=False)
name_place(net, 0, place)
net.up()
await_backup(net, 0, 300)
net.stop()


def numbers() -> list[int]:
    return [int(it.name[:12]) for it in (place / "manifests").iterdir()]


for manifest in [] if CONTROL else (place / "manifests").iterdir():
    manifest.write_bytes(bytes(manifest.stat().st_size))
net.files(0, "whole-*")[0].unlink()
last = max(numbers())
net.up()
# Objects are deleted in order, and strays are let go after eight manifests.
wait_for(lambda: max(numbers()) > last + 12 and last + 12 not in numbers(), 180, "the tidying")
net.stop()
net.run("restore", "--partial", "--home", net.home(0), place)
is_back = net.files(0, "whole-000000000")
verdict(not is_back, "the node has deleted the only copy of its blocks", "the blocks are back")
