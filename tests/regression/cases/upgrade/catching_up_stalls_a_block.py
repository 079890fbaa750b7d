"""The story of ledger/invitations_kill_the_move, one block later. Catching up is bounded for each approval,
but not for a block, and is charged neither units nor effort. Under 0.4.0 a stranger approves many small
batches for a contract of their own. After the move they send one list of small approvals, and a single block
files all those batches. With --control the list is for another contract of theirs, which has no batches.
"""

import os
import re
import struct
import time

from harness.addresses import decode, someone
from harness.case import BINARY, CONTROL, fourth_release, say, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.operating import change
from harness.signing import COIN, Account, Action, le

BATCHES, ROUND = int(os.environ.get("BATCHES", "200000")), 2_000
net = Net(block_time="2s", binary=fourth_release())
stranger = Account(net, 1000 * COIN)
guardian, other = stranger.deploy(module(SPIN)), stranger.deploy(module(SPIN))
end = int(time.time() * 1000) + 10**11


def invite(count: int, at: str = guardian) -> Action:
    inviter, ranges = someone(str(count)), [(it, it) for it in range(1 + 8 * count, 9 + 8 * count, 2)]
    order = {"type": "invite", "inviter": inviter, "members": ranges, "expires": end, "delay_ms": 0}
    body = bytes([18]) + decode(at) + le(end, 8) + b"\0" + decode(inviter) + le(4, 4)
    body += b"".join(struct.pack("<II", *it) for it in ranges) + le(end, 8) + bytes(8) + b"\1" + bytes(4)
    return body, {"type": "guard", "motion": {"guardian": at, "until": end, "order": order}, "approval": 0}


sent = [stranger.send(*map(invite, range(it, it + ROUND)))[-1] for it in range(0, BATCHES, ROUND)]
assert all(net.ended(it)["status"] == "succeeded" for it in sent)
say(f"{BATCHES} batches cost {1000 - net.balance(stranger.address) / COIN:.0f} coins")
net.stop()
net.binary = BINARY
net.start(0, "prlimit", f"--data={3 << 30}", "--core=0")
assert net.ready(0) == "ready"
change(net, [0], "--rules", 5)
assert net.reach(net.height() + 2)
before, coins = net.megabytes(), net.balance(stranger.address)
ids = stranger.send(*(invite(BATCHES + it, other if CONTROL else guardian) for it in range(BATCHES // 450)))
height, last, gap, peak = net.height(), time.time(), 0.0, 0
goal = height + 5
while net.alive(0) and height < goal and gap < 60:
    now, gap, peak = net.height(), max(gap, time.time() - last), max(peak, net.megabytes())
    if now > height:
        height, last = now, time.time()
    time.sleep(0.05)
say(net.state(0), *re.findall("memory allocation.*", net.whole_log(0))[:1], net.log(0, 3))
say(f"{len(ids)} approvals cost {(coins - net.balance(stranger.address)) / COIN} coins")
say(f"memory went from {before} to {peak} MB, and the longest wait for a block was {gap:.1f} s")
verdict(gap > 3 or not net.alive(0), "one block's catching up outlasted its slot", "every block was in time")
