"""One flipped bit in a block that 0.1.0 wrote loses the block, where no peer has another copy.

A producer has deleted its old blocks under 0.1.0, and a follower keeps all: "Those who have them keep and
serve them for good" (docs/internals/history.md). One bit of a receipt flips at the follower. Since the fix of
F4 every node but a lone producer refuses that correction and waits for a peer's copy, though there is none.
The block and its transaction are gone. Release 0.2.0 corrects it (--second), as S5 promises.

With --control no bit flips.
"""

import struct
import sys
import time

from harness.case import CONTROL, say, second_release, verdict
from harness.loopback import http
from harness.operators import PrunedOldNet

net = PrunedOldNet(followers=1)
id, height = net.paid["id"], net.paid["height"]
file = net.files(1, "blocks-*")[0]
content, at = bytearray(file.read_bytes()), 12
while True:
    (length,) = struct.unpack_from("<I", content, at)
    record = content[at + 12 : at + 12 + length]
    fee = int(net.paid["fee"]).to_bytes(16, "little")
    if (id_at := record.find(bytes.fromhex(id))) >= 0 and (fee_at := record.find(fee, id_at + 76)) >= 0:
        break
    at += 12 + length
content[at + 12 + fee_at] ^= 0 if CONTROL else 1
file.write_bytes(content)
if "--second" in sys.argv:
    net.binary = second_release()
net.start(0)
net.start(1)
say(net.ready(0, 60), net.ready(1, 40))
time.sleep(20)
answers = net.answers()
found = http(f"{net.api(1)}/v1/transactions/{id}", timeout=15)
say(f"block {height}:", answers, "| the transfer:", str(found)[:200], net.states(), net.log(1, 5))
verdict(200 not in answers, "one flipped bit has lost a final block", "the follower serves the block")
