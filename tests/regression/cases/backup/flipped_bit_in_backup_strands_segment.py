"""One flipped bit in the only backup of blocks of 0.1.0 keeps 64 blocks from the other producers for good.

`backup` accepts the corrected block and exits 0. After every disk is lost, the restored producer serves it,
but since the fix of F4 never packs it, so its segment gets no seal. The others answer 410, call the segment
forgone, and show `lacking_segments` 0.

With --control no bit flips.
"""

import shutil
import struct

from harness.addresses import someone
from harness.case import BINARY, CONTROL, WORK, first_release, say, until, verdict, wait_for
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, 0, "100ms", binary=first_release())
paid = net.json("transfer", someone("payee"), 5)
assert paid["height"] < 64 and net.reach(210)
net.stop()
id, fee = bytes.fromhex(paid["id"]), int(paid["fee"]).to_bytes(16, "little")
file = net.files(0, "blocks-*")[0]
content, at = bytearray(file.read_bytes()), 12
while True:
    (length,) = struct.unpack_from("<I", content, at)
    record = content[at + 12 : at + 12 + length]
    if (id_at := record.find(id)) >= 0 and (fee_at := record.find(fee, id_at + 76)) >= 0:
        break
    at += 12 + length
content[at + 12 + fee_at] ^= 0 if CONTROL else 1
file.write_bytes(content)
net.binary = BINARY
assert net.run("backup", "--home", net.home(0), WORK / "backup").returncode == 0
for i in range(4):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(0) / "data")
restart(net, range(4))
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 90)
until(lambda: net.block(1, 1)[0] == 200, 60)
say("lacking:", [net.metrics(i).get("lacking_segments") for i in range(4)], net.log(1))
say("they answer for block 1 with", answers := [net.block(1, i)[0] for i in range(4)])
verdict(410 in answers, "one flipped bit keeps a segment on one disk", "all have it")
