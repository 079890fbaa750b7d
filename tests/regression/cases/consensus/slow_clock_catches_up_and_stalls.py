"""A producer with a slow clock that returns to a bare majority, and has to catch up, stops the chain.

One of three producers has a clock that is 90 s slow. It is down for 40 s, while the others make blocks that
pay many accounts. Then one of those stops, and the first returns. It measures the right clock before it has
caught up, so it keeps the time of its own last block. Since the fix of F311 it never again keeps more than
that and what has passed since, whatever later blocks it gets. So the chain's last block lies in its future,
and it neither makes nor accepts one. It is a race, which shows in about two runs of five. --control gives it
a right clock.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.faults import set_clock, with_clock
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

CODE = module("""(memory 1) (data (i32.const 200) "\\01")
  (func (export "pay") (local $left i32)
    (drop (call $input (i32.const 28) (i32.const 4))) (local.set $left (i32.const 200))
    (loop $again
      (call $hash (i32.const 0) (i32.const 32) (i32.const 64))
      (call $transfer (i32.const 64) (i32.const 200))
      (i32.store (i32.const 28) (i32.add (i32.load (i32.const 28)) (i32.const 1)))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(3, block_time="500ms", start=False)
set_clock(1, 0 if CONTROL else -90)
for i in range(3):
    net.start(i, *with_clock(i))
assert all(net.ready(i, 60) == "ready" for i in range(3)) and net.reach(2)
user = Account(net, 100 * COIN)
payer = user.deploy(CODE)
net.stop(1)
for first in range(0, 1_200_000, 20_000):
    user.send(*(call(payer, "pay", le(it, 4), value=200) for it in range(first, first + 20_000, 200)))
    time.sleep(0.6)
net.stop(2)
net.start(1, *with_clock(1))
assert net.ready(1, 60) == "ready"
height, began = net.get("/v1/status")["confirmed_height"], time.time()
say("both producers are ready:", net.states())
until(lambda: net.get("/v1/status")["confirmed_height"] > height + 1, 90)
waited = time.time() - began
verdict(waited > 15, f"a connected majority took {waited:.0f} s for two blocks, with slots of 0.5 s")
