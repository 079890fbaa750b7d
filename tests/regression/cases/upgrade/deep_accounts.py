"""Plain transfers to chosen addresses make blocks take many slots.

The accounts' trie is keyed by the raw address, and anyone may pay any address. So a stranger puts 90 dust
accounts around each of 30,000 addresses, which then lie under 60 branches instead of 5. A transfer to one
weighs the same as any other. Default genesis. --control makes as many accounts, at random addresses, and
sends as many transfers. With --old the dust is paid under 0.2.0.
"""

import itertools
import sys
import threading
import time

from blake3 import blake3

from harness.addresses import encode
from harness.case import BINARY, CONTROL, say, second_release, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call, le, transfer

PATHS = 30_000
HASH = "(call $hash (i32.const 0) (i32.const 32) (i32.const 64))"
PAY = f"{HASH * CONTROL} (call $transfer (i32.const {64 * CONTROL}) (i32.const 200))"
FLIP = "(i32.store8 (local.get $at) (i32.xor (i32.load8_u (local.get $at)) (i32.const %d)))"
CODE = module(f"""(memory 1) (data (i32.const 200) "\\01")
  (func $path (local $at i32)
    (call $hash (i32.const 100) (i32.const 4) (i32.const 0))
    (local.set $at (i32.const 2))
    (loop $bytes
      {FLIP % 16} {PAY} {FLIP % 16} {FLIP % 1} {PAY} {FLIP % 1}
      (br_if $bytes (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 31))))
    (local.set $at (i32.const 0))
    (loop $last (i32.store8 (i32.const 31) (local.get $at)) {PAY}
      (br_if $last (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 33))))
    (i32.store (i32.const 100) (i32.add (i32.load (i32.const 100)) (i32.const 1))))
  (func (export "build")
    (drop (call $input (i32.const 100) (i32.const 4))) (call $path) (call $path) (call $path))""")

net = Net(block_time="2s", binary=second_release() if "--old" in sys.argv else BINARY)
stranger = Account(net, 10**8)
contract = stranger.deploy(CODE)
signed = [stranger.sign(call(contract, "build", le(p, 4), value=273)) for p in range(0, PATHS, 3)]
for at in range(0, len(signed), 1000):
    last = net.ended(stranger.post(signed[at : at + 1000])[-1], 200)
    assert last["status"] == "succeeded", last
if net.binary != BINARY:
    net.upgrade()
keys = [blake3(le(p, 4)).digest()[:31] + b"\0" for p in range(PATHS)]
targets = [encode(blake3(it).digest() if CONTROL else it) for it in keys]
assert net.balance(targets[-1]) == 1
rounds = [[stranger.sign(transfer(to, 1)) for to in targets] for _ in range(3)]
time.sleep(6)
seen: list[float] = []


def watch() -> None:
    while True:
        net.reach(net.height() + 1)
        seen.append(time.time())


threading.Thread(target=watch, daemon=True).start()
for signed in rounds:
    time.sleep(4.1 - time.time() % 2)
    for at in range(0, PATHS, 10_000):
        ids = stranger.post(signed[at : at + 10_000])
    assert net.ended(ids[-1])["status"] == "succeeded"
    time.sleep(5)
say("gaps between final blocks:", gaps := [round(b - a, 1) for a, b in itertools.pairwise(seen)])
verdict(max(gaps) > 4, f"one block took {max(gaps)} s, with slots of 2 s", "no slot was lost")
