"""Invitations that a stranger has approved under 0.4.0 make the move to rules 5 run out of memory.

Anybody may be the guardian of a contract of their own. The move files every range of every batch that has
not expired in a row of its own, all in one block. A range took 8 bytes under rules 4. The node may have 3
GB, of which it has needed a tenth. The change cannot be taken back. With --control all batches have the
same ranges.
"""

import re
import struct
import time

from harness.addresses import decode, someone
from harness.case import BINARY, CONTROL, fourth_release, say, until, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, le

BATCHES, ROUND, CAP = 30_000, 500, ("prlimit", f"--data={3 << 30}", "--core=0")
# Large blocks only save time. Those of the default genesis take this many in 11 minutes.
net = Net(sets=["ordinary_units=24000000"], binary=fourth_release())
stranger = Account(net, 1000 * COIN)
guardian, end = stranger.deploy(module(SPIN)), int(time.time() * 1000) + 10**11


def invite(count: int) -> Action:
    first, inviter = 1 if CONTROL else 1 + 256 * count, someone(str(count))
    ranges = [(it, it) for it in range(first, first + 256)]
    order = {"type": "invite", "inviter": inviter, "members": ranges, "expires": end, "delay_ms": 0}
    body = bytes([18]) + decode(guardian) + le(end, 8) + b"\0" + decode(inviter) + le(256, 4)
    body += b"".join(struct.pack("<II", *it) for it in ranges) + le(end, 8) + bytes(8) + b"\1" + bytes(4)
    motion = {"guardian": guardian, "until": end, "order": order}
    return body, {"type": "guard", "motion": motion, "approval": 0}


sent = [stranger.send(*map(invite, range(it, it + ROUND)))[-1] for it in range(0, BATCHES, ROUND)]
assert all(net.ended(it)["status"] == "succeeded" for it in sent)
say(f"0.4.0 holds {net.megabytes()} MB. That cost {1000 - net.balance(stranger.address) / COIN:.0f} coins")
net.stop()
net.binary = BINARY
net.start(0, *CAP)
assert net.ready(0) == "ready"
say(f"the new release holds {net.megabytes()} MB under rules 4")
net.run("chain", "propose", "--rules", 5, "--timeout", "10s", key=net.home(0) / "key.json")
height = net.height()
assert height > 0
for _ in range(2):
    began = time.time()
    until(lambda: not net.alive(0) or net.height() > height + 3, 150)
    say("in the move:", net.state(0), *re.findall("memory allocation.*", net.whole_log(0))[:1])
    if net.alive(0):
        verdict(net.height() <= height + 3, "no block came", f"it moved in {time.time() - began:.0f} s")
    net.start(0, *CAP)
verdict(True, "the node ran out of memory in the move, and again at its next start")
