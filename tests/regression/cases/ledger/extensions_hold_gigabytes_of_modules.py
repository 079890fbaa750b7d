"""Waiting calls that load large modules make a node hold gigabytes while it runs ahead of the slot.

A block holds on to up to ten loaded modules, whatever the cache evicts, and one of 256 KiB can take 16 MB. A
node keeps the block as it stood after each of up to 24 extensions, each with its own ten. No count of bytes
sees them. A stranger deploys 50 such modules, and sends calls that each ask twenty contracts for a view.
One producer has the default genesis and 2 GiB. --control has every call ask the same twenty.
"""

from harness.capped import Capped
from harness.case import CONTROL, say
from harness.contracts import addresses, deploy_all
from harness.modules import module, section
from harness.signing import COIN, Account, call, le, submit

net = Capped(2 << 30, block_time="2s")
stranger = Account(net, 6 * COIN)
padded = [module('(func (export "v"))') + section("pad", bytes([it]) * 260_000) for it in range(10)]
DENSE = '(func (export "v")) (func (result i32) i32.const {} ' + "i32.clz " * 260_000 + ")"
callees = deploy_all(stranger, padded + [module(DENSE.format(it)) for it in range(50)])
ASKER = module(f"""(memory 1) (data (i32.const 0) {addresses(callees)}) (data (i32.const 4096) "v")
  (func $ten (param $first i32) (local $at i32) (loop $next
    (drop (call $view (i32.add (local.get $first) (local.get $at)) (i32.const 4096) (i32.const 1)
      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    (br_if $next (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 32))) (i32.const 320)))))
  (func (export "ask") (drop (call $input (i32.const 4100) (i32.const 4)))
    (call $ten (i32.const 0)) (call $ten (i32.load (i32.const 4100))))""")
asker = stranger.deploy(ASKER)
say(f"a stranger with 6 coins has deployed the modules, and the node has {net.megabytes()} MB")
calls = [call(asker, "ask", le(320 * (1 if CONTROL else 1 + it % 5), 4), units=1500) for it in range(1_000)]
assert len(submit(net, 0, [stranger.sign(it) for it in calls])) == len(calls)
net.judge(20, 20)
