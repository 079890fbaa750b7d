"""One forgone segment makes all before it "forgone", and the gate for replacing disks then opens too soon.

Under 0.1.0 two of four producers keep all blocks, which is enough to share them out. One of the two is away
for a while, and catches up by a state sync, so a few segments rest on one disk. After the upgrade those are
forgone, and with them segments 0 to 8, which are sealed and shared. From then on a wiped producer is ready
with `lacking_segments` 0 before it has any piece of those. Disks that are replaced in turn, each after the
documented gate, lose them for good.

With --flip nobody is away, and one bit of a receipt in segment 9 flips instead. With --control neither
happens.
"""

import shutil
import struct
import sys
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, until, verdict
from harness.operators import Operators

FLIP = "--flip" in sys.argv
net = Operators(4, 0, "30ms", binary=first_release(), start=False)
for i in (0, 1):
    net.set(i, "keep_blocks", 100)
# By default the absence must last 1,000 blocks.
net.set(3, "sync_gap_blocks", 50)
net.up()
assert net.reach(580, 3)
paid = net.json("transfer", someone("payee"), 5)
if not (CONTROL or FLIP):
    net.stop(3)
    assert net.reach(710)
    net.start(3)
    assert net.ready(3) == "ready"
assert paid["height"] <= 640 and net.reach(1300)
net.stop()
id, fee = bytes.fromhex(paid["id"]), int(paid["fee"]).to_bytes(16, "little")
for file in net.files(3, "blocks-*"):
    content, at = bytearray(file.read_bytes()), 12
    while at + 12 < len(content):
        (length,) = struct.unpack_from("<I", content, at)
        record = content[at + 12 : at + 12 + length]
        if (id_at := record.find(id)) >= 0 and (fee_at := record.find(fee, id_at + 76)) >= 0:
            content[at + 12 + fee_at] ^= FLIP and not CONTROL
            file.write_bytes(content)
            break
        at += 12 + length


def pieces(i: int) -> int:
    return len(net.files(i, f"piece-00000000[0-8]-{i}"))


net.binary = BINARY
net.up()
until(lambda: all(pieces(i) == 9 and net.whole(i, 1) for i in range(3)), 240)
assert all(pieces(i) == 9 for i in range(3)), [(pieces(i), net.state(i), net.log(i, 5)) for i in range(4)]
time.sleep(5)
say("block 1:", [net.block(1, i)[0] for i in range(4)], "pieces:", list(map(pieces, range(4))), net.log(0))
counts = []
for i in (3, 0, 1, 2):
    net.kill(i)
    shutil.rmtree(net.home(i) / "data")
    net.start(i)
    assert net.ready(i, 90) == "ready" and net.whole(i, 90)
    counts.append(pieces(i))
    say(f"producer {i} is ready, votes and lacks no segment, with {counts[-1]} of those 9 pieces")
time.sleep(30)
say("block 1:", [net.block(1, i)[0] for i in range(4)], "pieces:", list(map(pieces, range(4))))
verdict(min(counts) < 9, "the gate opens before a share of history is back", "the gate waits for the share")
