"""Calls that fail with a long stack make a block's receipts fill the memory. The node dies at every start.

A block counts the bytes of events, outputs and messages, but not those of a failure's stack. That may be as
large as half the call's fuel pays for, and fuel for a module's size counts as no effort. So a call to a
padded module that traps 16 functions deep leaves 1 KB, and counts as 9 us. A stranger lets such calls wait
behind a lock, and then lifts it.
One producer has the default genesis and 1 GiB. --control makes the calls trap in their first function.
With --longest each call also asks a padded module for views, whose fuel pays for a stack of 4 KB.
"""

import sys
from itertools import pairwise

from harness.addresses import decode
from harness.capped import Capped
from harness.case import CONTROL, WORK, say, sh, wait_for
from harness.modules import module, section
from harness.signing import COIN, Account, call, cancel

CALLS, CAP = 200_000, 1 << 30
NAME_BYTES, VIEWS, UNITS = (256, 4, 400) if "--longest" in sys.argv else (48, 0, 70)
names = [f"${it:f>{NAME_BYTES}}" for it in range(16)]
chain = "".join(f"(func {name} call {callee})" for name, callee in pairwise(names))
IMPORTS = f"""(import "marrowgate" "input" (func $input (param i32 i32) (result i32)))
  (import "marrowgate" "view" (func $view (param{" i32" * 7}) (result i32)))
  (memory (export "memory") 1) (data (i32.const 32) "nop") (func (export "nop"))"""
VIEW = f"""(drop (call $input (i32.const 0) (i32.const 32)))
  (drop (call $view (i32.const 0) (i32.const 32) (i32.const 3){" (i32.const 0)" * 4}))"""
(WORK / "m.wat").write_text(f"""(module {IMPORTS if VIEWS else ""} {chain} (func {names[-1]} unreachable)
  (func (export "spin") (loop br 0))
  (func (export "f") {"unreachable" * CONTROL} {VIEW * VIEWS} call {names[0]}))""")
sh("wat2wasm", "--debug-names", WORK / "m.wat", "-o", WORK / "m.wasm")
net = Capped(CAP, block_time="2s")
stranger = Account(net, (200 if VIEWS else 100) * COIN)
contract = stranger.deploy(
    (WORK / "m.wasm").read_bytes() + section("pad", bytes(257_000 if VIEWS else 260_800))
)
PADDED = module('(func (export "nop"))') + section("pad", bytes(260_000))
asked = decode(stranger.deploy(PADDED)) if VIEWS else b""
lock = stranger.sign(call(contract, "spin", units=10**7))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
for _ in range(CALLS // 5_000):
    ids = stranger.send(*[call(contract, "f", asked, UNITS)] * 5_000)
wait_for(lambda: net.status(ids[-1]) == "waiting")
say(f"{CALLS} calls wait, and the node has {net.megabytes()} MB")
stranger.send(cancel(lock[1]["nonce"]))
net.judge(25, 20)
