"""A continuous backup writes a new manifest up to once a second, and never deletes one while its node runs.
Before each, it lists all of them. So the place gains 43,200 objects and about 400 MB a day at 2 s blocks, and
each block takes longer to be saved than the last. A replaced manifest is meant to go after 20 s.
With --control the node is restarted, which is the only thing that clears them.
"""

import time

from harness.case import CONTROL, WORK, say, verdict
from harness.operating import await_backup, name_place
from harness.operators import Operators

net = Operators(1, start=False)
name_place(net, 0, WORK / "place")
net.up()
await_backup(net, 0, 60)
early = sorted((WORK / "place/manifests").iterdir())[:-2]
if CONTROL:
    net.stop()
    net.up()
time.sleep(75)
await_backup(net, 0, net.height())

for folder in ("blocks", "manifests"):
    sizes = [it.stat().st_size for it in (WORK / "place" / folder).rglob("*_*") if it.exists()]
    say(f"{folder}/ has {len(sizes)} objects, of {sum(sizes):,} bytes")
left = sum(it.exists() for it in early)
verdict(
    left > len(early) // 2,
    f"{left} of the {len(early)} manifests that were replaced 75 s ago are still there",
)
