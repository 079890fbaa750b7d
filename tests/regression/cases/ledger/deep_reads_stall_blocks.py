"""Calls that only read keys under 500 uncached branches make blocks take many slots.

Effort counts such a branch as 300 ns, and it takes about 5,000. With --iterator one long call opens an
iterator on a snapshot's shallow key and takes the deep entry after it, whose depth is not priced at all. With
--control the calls stay on one key, or on the shallow ones.
"""

import sys
import time

from harness.case import CONTROL, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

CHAINS, ITERATES = 2000, "--iterator" in sys.argv
CHAIN = f"(i32.rem_u (i32.add (i32.load (i32.const 1000)) (local.get $i)) (i32.const {CHAINS}))"
NEXT = "(drop (call $iter_next (local.get $it) (i32.const 2000) (i32.const 400)))"
CODE = module(f"""(memory 1)
  ;; The input is the chain, and the byte to begin at. The deepest go first, so none is charged for depth.
  (func (export "build") (local $at i32) (local $end i32)
    (drop (call $input (i32.const 1000) (i32.const 8)))
    (i32.store16 (i32.const 0) (i32.load (i32.const 1000)))
    (local.set $end (i32.sub (local.tee $at (i32.load (i32.const 1004))) (i32.const 84)))
    (if (i32.eq (local.get $at) (i32.const 255)) (then
      (call $storage_set (i32.const 0) (i32.const 256) (i32.const 0) (i32.const 0))
      (i32.store8 (i32.const 255) (i32.const 2))
      (call $storage_set (i32.const 0) (i32.const 256) (i32.const 0) (i32.const 4000))))
    (loop $bytes
      (i32.store8 (local.get $at) (i32.const 1))
      (call $storage_set (i32.const 0) (i32.add (local.get $at) (i32.const 1)) (i32.const 0) (i32.const 0))
      (i32.store8 (local.get $at) (i32.const 16))
      (call $storage_set (i32.const 0) (i32.add (local.get $at) (i32.const 1)) (i32.const 0) (i32.const 0))
      (i32.store8 (local.get $at) (i32.const 0))
      (br_if $bytes (i32.gt_u (local.tee $at (i32.sub (local.get $at) (i32.const 1))) (local.get $end)))))
  (func (export "seed")
    (drop (call $input (i32.const 0) (i32.const 2)))
    (call $storage_set (i32.const 0) (i32.const 2) (i32.const 0) (i32.const 0)))
  (func (export "keep") (call $snapshot_keep (i32.const 0) (i32.const 0) (i32.const 0)))
  (func (export "read") (local $i i32)
    (drop (call $input (i32.const 1000) (i32.const 4)))
    (loop $keys
      (i32.store16 (i32.const 0) {"(i32.const 0)" if CONTROL else CHAIN})
      (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 256) (i32.const 0) (i32.const 0)))
      (br_if $keys (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 19)))))
  (func (export "iterate") (local $i i32) (local $store i32) (local $it i32)
    (local.set $store (call $snapshot_open (i32.const 0) (i32.const 0)))
    (loop $keys
      (i32.store16 (i32.const 0) {CHAIN})
      (local.set $it
        (call $iter_open (local.get $store) (i32.const 0) (i32.const 2) (i32.const 0) (i32.const 0)))
      {NEXT * (1 if CONTROL else 2)}
      (call $iter_close (local.get $it))
      (local.set $i (i32.add (local.get $i) (i32.const 1)))
      (br $keys)))""")

net = Net(block_time="2s")
stranger = Account(net, 100 * COIN)
contract = stranger.deploy(CODE)
net.ended(stranger.send(*[call(contract, "seed", le(chain, 2), 20) for chain in range(CHAINS)])[-1])
builds = [
    call(contract, "build", le(chain, 4) + le(at, 4)) for chain in range(CHAINS) for at in (255, 171, 87)
]
for at in range(0, len(builds), 1500):
    assert net.ended(stranger.send(*builds[at : at + 1500])[-1], 200)["status"] == "succeeded"
stranger.do(call(contract, "keep"))
time.sleep(15)
first = net.height()
if ITERATES:
    stranger.send(call(contract, "iterate", units=10**7))
else:
    stranger.send(*[call(contract, "read", le(19 * n, 4)) for n in range(600)])
time.sleep(20)
made = net.height() - first
verdict(made < 7, f"{made} blocks were made in 10 slots")
