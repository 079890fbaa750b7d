"""Plain transfers to namesakes make blocks take several slots: F116 again, in the tree that mended it.

The accounts' tree is still up to 12 branches deep, and a credit to a namesake walks that path three times:
it is written into the first tree, the old path is read again to see whether the name is taken, and the row
is taken out again. A stranger puts 39 dust accounts around each of 100,000 names, and then pays a namesake
of each. Default genesis. --control makes as many accounts, at random addresses, and sends as many
transfers.
"""

import itertools
import threading
import time
from pathlib import Path

from blake3 import blake3

from harness.addresses import encode
from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call, le, transfer

PATHS, EACH = 100_000, 5
HASH = "(call $hash (i32.const 0) (i32.const 32) (i32.const 64))"
PAY = f"{HASH * CONTROL} (call $transfer (i32.const {64 * CONTROL}) (i32.const 200))"
FLIP = "(i32.store8 (local.get $at) (i32.xor (i32.load8_u (local.get $at)) (i32.const %d)))"
CODE = module(f"""(memory 1) (data (i32.const 200) "\\01")
  (func $path (local $at i32)
    (call $hash (i32.const 100) (i32.const 4) (i32.const 0))
    (local.set $at (i32.const 2))
    (loop $bytes
      {FLIP % 16} {PAY} {FLIP % 16} {FLIP % 1} {PAY} {FLIP % 1}
      (br_if $bytes (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 5))))
    (local.set $at (i32.const 0))
    (loop $last (i32.store8 (i32.const 5) (local.get $at)) {PAY}
      (br_if $last (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 1))) (i32.const 33))))
    (i32.store (i32.const 100) (i32.add (i32.load (i32.const 100)) (i32.const 1))))
  (func (export "build") (drop (call $input (i32.const 100) (i32.const 4))) {"(call $path)" * EACH})""")

net = Net(block_time="2s")
stranger = Account(net, 10**8)
contract = stranger.deploy(CODE)
signed = [stranger.sign(call(contract, "build", le(p, 4), value=39 * EACH)) for p in range(0, PATHS, EACH)]
for at in range(0, len(signed), 2000):
    last = net.ended(stranger.post(signed[at : at + 2000])[-1], 200)
    assert last["status"] == "succeeded", last
say(f"the dust has cost {(10**8 - net.balance(stranger.address)) / 10**6:.0f} coins")
keys = [(it := blake3(le(p, 4)).digest())[:5] + b"\0" + it[6:] for p in range(PATHS)]
targets = [encode(blake3(it).digest() if CONTROL else it[:31] + bytes([it[31] ^ 1])) for it in keys]
rounds = [[stranger.sign(transfer(to, 1)) for to in targets] for _ in range(3)]
seen: list[tuple[float, float, int]] = []


def processor_time() -> float:
    return sum(map(int, Path(f"/proc/{net.nodes[0].pid}/stat").read_text().split()[13:15])) / 100


def watch() -> None:
    while True:
        net.reach(net.height() + 1)
        seen.append((time.time(), processor_time(), net.height()))


threading.Thread(target=watch, daemon=True).start()
for signed in rounds:
    time.sleep(4.1 - time.time() % 2)
    for at in range(0, PATHS, 10_000):
        ids = stranger.post(signed[at : at + 10_000])
    assert net.ended(ids[-1])["status"] == "succeeded"
    time.sleep(5)
gaps = []
for (began, used, _), (ended, now, height) in itertools.pairwise(list(seen)):
    gaps.append(round(ended - began, 1))
    if count := len(net.block(height)[1]["transactions"]):
        say(f"block {height}: {count} transfers, after {gaps[-1]} s, with {now - used:.1f} s of processor")
verdict(max(gaps) > 4, f"one block took {max(gaps)} s, with slots of 2 s", "no slot was lost")
