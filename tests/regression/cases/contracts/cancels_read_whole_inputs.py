"""A block of cancels reads the whole input of each waiting call, which no weight or effort counts.

A stranger is the board of a contract of their own, and parks 7,000 calls of 64 KiB in its line. The node
restarts, which stands for a cache that has other things in it. The stranger then cancels them all at once.
To note 128 bytes of each input, one block reads them all, which takes about as long as its whole slot. With
--control the stranger is not on the board, so nothing is noted.
"""

import os
from pathlib import Path

from harness.addresses import decode
from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le, sized

CALLS = 7000
net = Net(block_time="800ms")
stranger, CODE = Account(net, 400 * COIN), module(SPIN) + CALLABLE
(callee,) = deploy_all(stranger, [CODE], upgradable=True)
(lock,) = stranger.send(upgrade(callee, CODE, CODE, "main", 10**8))
RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "nop")
  (func (export "seat") (call $storage_set (i32.const 33) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "nop") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3)
    (i32.const 0) (i32.const 0) (i32.const 64) (i32.const 0) (i32.const 0))))""")
relay = stranger.deploy(RELAY + section("marrowgate.board", b"\0\0\0\0" + sized(b"o")))
stranger.do(call(relay, "seat", le(1, 4) + decode(callee if CONTROL else stranger.address) + b"\1"))
assert net.status(lock) == "running"
nonces = []
for _ in range(CALLS // 20):
    signed = [stranger.sign(call(relay, "nop", os.urandom(65536), 20)) for _ in range(20)]
    last = stranger.post(signed)[-1]
    nonces += [it["nonce"] for _, it in signed]
wait_for(lambda: net.status(last) == "waiting" and not net.metrics()["pool_transactions"])
net.stop()
net.up()
cancels = [stranger.sign(cancel(it)) for it in nonces]


def used() -> tuple[int, float]:
    """The megabytes that the node has read, and its seconds of processor time."""
    io, stat = (Path(f"/proc/{net.nodes[0].pid}/{it}").read_text() for it in ("io", "stat"))
    ticks = sum(map(int, stat.rpartition(")")[2].split()[11:13]))
    return int(capture(r"rchar: (\d+)", io)) // 10**6, ticks / os.sysconf("SC_CLK_TCK")


def is_quiet() -> bool:
    """A node reads through its history after a start."""
    read = used()[0]
    return net.reach(net.height() + 6) and used()[0] <= read + 1


wait_for(is_quiet, 120)
before, first = used(), net.height()
ended = net.ended(stranger.post(cancels)[-1])
megabytes, seconds = (now - then for then, now in zip(before, used(), strict=True))
assert net.reach(ended["ended_height"] + 2)
blocks = [net.block(it)[1] for it in range(first, ended["ended_height"] + 3)]
say("transactions and times:", [(len(it["transactions"]), it["time"] - blocks[0]["time"]) for it in blocks])
say(f"the cancels read {megabytes} MB, and took {seconds:.1f} s of processor time")
verdict(megabytes > 200, f"one block's cancels read {megabytes} MB")
