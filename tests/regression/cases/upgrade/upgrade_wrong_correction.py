"""Wide damage in a record that 0.1.0 wrote is "corrected" into a wrong fee, which the node serves as final.

Four bytes of one receipt's fee are overwritten on one producer of four. They are *chosen* so that the CRC
points at one flipped bit, as random damage does once in 2^32 / bits times. Release 0.1.0 would have refused
the record. The upgraded node serves it, and disagrees with its peers. With --control the four bytes are
others, and the damage is seen. With --alone there is one producer, so no other copy. With --pruned
that one has also deleted its first blocks, so the chain cannot be run again.
"""

import struct
import sys
import time
import zlib

from harness.addresses import someone
from harness.case import CONTROL, first_release, say, verdict, wait_for
from harness.loopback import http
from harness.net import Net

is_pruned = "--pruned" in sys.argv
last = 0 if "--alone" in sys.argv or is_pruned else 3
net = Net(last + 1, block_time="100ms", binary=first_release(), start=False)
if is_pruned:
    net.set(0, "keep_blocks", 400)
net.up()
wait_for(lambda: not is_pruned or net.block(1)[0] == 410, 120)
paid = net.json("transfer", someone("payee"), 5)
wait_for(lambda: net.height(last) > 200 + is_pruned * paid["height"])
fee = int(net.get(f"/v1/transactions/{paid['id']}", last)["fee"])
net.stop()
file = next(it for it in net.files(last, "blocks-*") if bytes.fromhex(paid["id"]) in it.read_bytes())
content, at = bytearray(file.read_bytes()), 12
while True:
    length, seal, check = struct.unpack_from("<III", content, at)
    record = content[at + 12 : at + 12 + length]
    id_at = record.find(bytes.fromhex(paid["id"]))
    if id_at >= 0 and (fee_at := record.find(fee.to_bytes(16, "little"), id_at + 76)) >= 0:
        fee_at = record.rfind(fee.to_bytes(16, "little"), id_at, id_at + 110)
        break
    at += 12 + length


def damaged(pattern: int) -> bytes:
    """The record with these bits of the fee flipped."""
    return bytes(record[:fee_at]) + (fee ^ pattern).to_bytes(16, "little") + record[fee_at + 16 :]


basis: list[tuple[int, int]] = []
for bit in range(33):
    syndrome, pattern = zlib.crc32(damaged(1 << bit), seal) ^ check, 1 << bit
    for other, theirs in basis:
        if syndrome ^ other < syndrome:
            syndrome, pattern = syndrome ^ other, pattern ^ theirs
    basis.append((syndrome, pattern))
pattern = pattern & 0xFFFFFFFF ^ 0x0F0F * CONTROL
content[at + 12 : at + 12 + length] = damaged(pattern)
file.write_bytes(content)
say(f"{pattern.bit_count()} bits are flipped in a record of {length} bytes")
net.upgrade()
time.sleep(5)
replies = [http(f"{net.api(i)}/v1/transactions/{paid['id']}", timeout=12)[1] for i in (0, last)]
say(
    f"the fee was {fee}; nodes 0 and {last} say",
    [{k: it.get(k) for k in ("fee", "final", "code")} for it in replies],
    net.log(last, 6),
)
verdict(
    int(replies[1].get("fee") or fee) != fee,
    f"node {last} serves the fee {replies[1].get('fee')} for {fee}",
    "no wrong fee is served",
)
