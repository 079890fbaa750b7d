"""Calls that are dear by their far chunks park the cheap calls behind them: F212 again, with reads for bytes.

The second half of new calls' effort is kept for cheap ones, and a call runs there if 16 like it would fit,
judged by `max_units`. A call of 1,100 units splits two buckets into 30 branches each, pays nothing for that
depth, and reads through them. It is judged as 5 ms and counts as 120. The fix of F212 looks only at bytes,
and only at the first half. Default genesis, where ten such calls do it. With --short, blocks take 200 ms
and one call does it. --control writes small values, which split nothing, and uses as many units.
"""

import sys
import time

from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

SHORT = "--short" in sys.argv
CODE = module("""(memory 1) (data (i32.const 32) "\\f0")
  (func $comb (param $key i32) (local $at i32)
    (loop $bytes
      (local.set $at (i32.add (local.get $at) (i32.const 1)))
      (i32.store8 (i32.add (local.get $key) (local.get $at)) (i32.const 16))
      (call $storage_set (local.get $key) (i32.const 24) (i32.const 0) (i32.const 0))
      (i32.store8 (i32.add (local.get $key) (local.get $at)) (i32.const 1))
      (call $storage_set (local.get $key) (i32.const 24) (i32.const 0) (i32.const 0))
      (i32.store8 (i32.add (local.get $key) (local.get $at)) (i32.const 0))
      (br_if $bytes (i32.lt_u (local.get $at) (i32.const 23)))))
  (func (export "build") (call $comb (i32.const 0)) (call $comb (i32.const 32)))
  (func (export "read") (local $left i32)
    (drop (call $input (i32.const 100) (i32.const 8)))
    (call $storage_set (i32.const 0) (i32.const 24) (i32.const 0) (i32.load (i32.const 100)))
    (call $storage_set (i32.const 32) (i32.const 24) (i32.const 0) (i32.load (i32.const 100)))
    (drop (call $iter_next
      (call $iter_open (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0))
      (i32.const 0) (i32.const 0)))
    (i32.store8 (i32.const 23) (i32.const 2)) (i32.store8 (i32.const 55) (i32.const 2))
    (local.set $left (i32.load (i32.const 104)))
    (loop $again
      (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 24) (i32.const 0) (i32.const 0)))
      (drop (call $storage_get (i32.const 0) (i32.const 32) (i32.const 24) (i32.const 0) (i32.const 0)))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    unreachable)""")

net = Net(block_time="200ms" if SHORT else "2s")
user = Account(net, 100 * COIN)
dear, other = user.deploy(CODE), user.deploy(module('(func (export "nop"))'))
assert user.do(call(dear, "build"))["status"] == "succeeded"
parked = []
for pairs in (224, 226, 228):
    data = le(1, 4) + le(pairs + 30, 4) if CONTROL else le(4096, 4) + le(pairs, 4)
    flood = [call(dear, "read", data, 1120)] * (1 if SHORT else 10)
    ids = user.send(*flood, *[call(other, "nop", units=10)] * 100)
    first, last = net.ended(ids[0]), net.ended(ids[-1])
    blocks = [net.block(it)[1] for it in range(first["ended_height"], last["ended_height"] + 1)]
    parked.append(sum(id in block["parked"] for block in blocks for id in ids[-100:]))
    say(f"after {len(flood)} of {first['units']} units each, {parked[-1]} of 100 cheap calls were parked")
    time.sleep(3)
verdict(any(parked), "dear calls parked cheap calls to another contract", "no cheap call was parked")
