"""One flipped bit in a receipt of 0.1.0 is never corrected at a lone producer with under 256 MiB free.

The block is held back until the chain has been run again. With over 32 MiB of state that run refuses to go
on, and begins anew every minute for ever. The node neither proves the block nor serves its correction.

With --gone only a 410 counts, which says that the node does not keep the block.
With --roomy the disk has room. With --control no bit flips.
"""

import random
import struct
import sys
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, verdict
from harness.disks import move_to_small_disk
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, deploy

net = Net(1, 0, "50ms", sets=["ordinary_units=1000000"], binary=first_release())
sender, code = Account(net, 100_000 * COIN), module(SPIN)
for _ in range(180):
    ids = sender.send(*[deploy(code + section("x", random.randbytes(60_000))) for _ in range(4)])
    time.sleep(0.04)
assert net.ended(ids[-1])["status"] == "succeeded"
paid = net.json("transfer", someone("payee"), 5)
assert net.reach(paid["height"] + 200)
net.stop()
id, fee, flips = bytes.fromhex(paid["id"]), int(paid["fee"]).to_bytes(16, "little"), 0
for file in net.files(0, "blocks-*"):
    content, at = bytearray(file.read_bytes()), 12
    while at + 12 < len(content) and not flips:
        (length,) = struct.unpack_from("<I", content, at)
        record = content[at + 12 : at + 12 + length]
        if (id_at := record.find(id)) >= 0 and (fee_at := record.find(fee, id_at + 76)) >= 0:
            content[at + 12 + fee_at] ^= not CONTROL
            flips += file.write_bytes(content)
        at += 12 + length
assert flips
if "--roomy" not in sys.argv:
    move_to_small_disk(net.home(0), f"size={net.disk_megabytes() + 240}m")
net.binary = BINARY
net.start(0, trust_disk=True)
deadline, status = time.time() + 80, 0
while status != 200 and time.time() < deadline:
    time.sleep(2)
    status = net.block(paid["height"])[0]
    found = net.get(f"/v1/transactions/{paid['id']}")
    say(
        net.state(0),
        "block:",
        status,
        "payment:",
        found.get("status") or found.get("code"),
        net.megabytes(),
        "MB",
    )
log = net.whole_log(0).splitlines()
say(
    len(log),
    "lines of log",
    *(f"\n{it[28:200]}" for it in log if "running the old chain" in it),
    net.log(0, 4),
)
net.run("transfer", someone("payee"), 6)
if "--gone" in sys.argv:
    verdict(status == 410, "a block that can be mended is called gone", "it is not called gone")
verdict(status != 200, "one flipped bit makes a final block unreadable", "it is served")
