"""Calls that cannot pay for one deep read park the cheap calls behind them: F315 again, with tiny calls.

A stranger's contract has a key under 512 branches. A call that prepays 6 units looks that key up to learn
its price, runs out of units, and pays for 3. It then counts as far more than the 27 us that it was judged as.
The fix of F315 asks of later calls room for twice their own units at that rate. The stranger's calls have
the fewest units, so they run until nothing is left, and honest calls of 40 units to another contract are
parked. Default genesis. --control reads a key of the same length that does not lie deep.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.modules import DEEPEN, module
from harness.net import Net
from harness.signing import COIN, Account, call

CODE = module(f"""(memory 1) (data (i32.const 1024) "\\ff") {DEEPEN}
  (func (export "read") (drop (call $storage_get
    (i32.const 0) (i32.const {1024 * CONTROL}) (i32.const 256) (i32.const 0) (i32.const 0))))""")

net = Net(block_time="2s")
user = Account(net, 100 * COIN)
deep, other = user.deploy(CODE), user.deploy(module('(func (export "nop"))'))
assert user.do(call(deep, "build", units=10**6, tip=1), 120)["status"] == "succeeded"
parked = []
for _ in range(3):
    time.sleep(4.2 - time.time() % 2)
    ids = user.send(*[call(deep, "read", units=6)] * 3_000, *[call(other, "nop", units=40)] * 100)
    first, last = net.ended(ids[0]), net.ended(ids[-1])
    blocks = [net.block(it)[1] for it in range(first["ended_height"], last["ended_height"] + 1)]
    parked.append(sum(id in block["parked"] for block in blocks for id in ids[-100:]))
    say(f"after 3,000 calls for {first['fee']} base units each, {parked[-1]} of 100 cheap calls were parked")
verdict(any(parked), "dear calls parked cheap calls to another contract", "no cheap call was parked")
