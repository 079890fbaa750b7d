"""Approvals by a board of 255 take many times what they weigh, so one block of them outlasts its slot.

A stranger seats 255 keys of their own on a contract's board, and each approves an upgrade and then another.
From then on each word searches the board once for every approval and every withdrawal on record, but
weighs what a cancel does. The stranger sends a block of withdrawals, for one coin. Its processor time, with
signatures, is held against that of a board of two. With --control both boards have two.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.contracts import deploy_all
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, Signed, call, le, sized, transfer

APPROVALS = 18_000
net = Net(block_time="2s")
rich = Account(net)
CODE = module("""(memory 1) (data (i32.const 0) "o") (func (export "seat")
  (call $storage_set (i32.const 0) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 8192))))""")
CODE += section("marrowgate.board", b"\0\0\0\0" + sized(b"o"))


def seconds() -> float:
    stat = Path(f"/proc/{net.nodes[0].pid}/stat").read_text()
    return sum(map(int, stat.rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def flood(size: int) -> float:
    """The node's processor time for a block's worth of approvals by a board of that size."""
    members = [Account(net, 0) for _ in range(size)]
    rich.send(*(transfer(it.address, 10 * COIN) for it in members))
    (contract,) = deploy_all(rich, [CODE], upgradable=True)
    board = le(size, 4) + b"".join(decode(it.address) for it in members) + b"\1"
    assert rich.do(call(contract, "seat", board))["status"] == "succeeded"

    def word(member: Account, digest: bytes, now: int) -> Signed:
        fields = {"type": "approve_upgrade", "contract": contract, "digest": digest.hex() or None}
        action = bytes([51]) + decode(contract) + bytes([bool(digest)]) + digest
        return member.sign((action, fields), expires=now + 30 * 86_400_000)

    for _ in range(2):
        now = net.get("/v1/status")["confirmed"]["time"]
        approvals = rich.post([word(it, os.urandom(32), now) for it in members])
        assert net.ended(approvals[-1])["status"] == "succeeded"
    signed = [word(members[it % 2], b"", now) for it in range(APPROVALS)]
    assert net.reach(net.height() + 1)
    before, first = seconds(), net.height()
    lists = ThreadPoolExecutor(3).map(rich.post, [signed[it::3] for it in range(3)])
    ended = [net.ended(it[-1]) for it in lists]
    assert all(it["status"] == "succeeded" for it in ended)
    taken, last = seconds() - before, max(it["ended_height"] for it in ended) + 1
    assert net.reach(last)
    blocks = [net.block(it)[1] for it in range(first, last + 1)]
    times = [(len(it["transactions"]), it["time"] - blocks[0]["time"]) for it in blocks]
    say(f"a board of {size}: {taken:.1f} s. The blocks' transactions and times:", times)
    say("the chain's capacity is", net.metrics()["capacity_units"])
    return taken


usual, taken = flood(2), flood(2 if CONTROL else 255)
verdict(taken > 2.5 * usual, f"a block of approvals took {taken:.1f} s, and {usual:.1f} s with a small board")
