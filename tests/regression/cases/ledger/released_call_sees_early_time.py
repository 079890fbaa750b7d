"""A call that leaves its line in the first block after a halt sees the time at which the halt began.

Such calls run before their block is proposed, and see the earliest time that it may have. Here a cancel lifts
the lock behind 6,000 waiting calls, and the producer is stopped for 10 s. With --control it is not stopped.
"""

import time

from harness.case import CONTROL, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CODE = module("""(memory 1) (func (export "spin") (loop br 0))
  (func (export "now") (call $context (i32.const 0)) (call $output (i32.const 136) (i32.const 8)))""")
net = Net(block_time="2s")
user = Account(net, 100 * COIN)
contract = user.deploy(CODE)
lock = user.sign(call(contract, "spin", units=10**7))
user.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
last = user.send(*(call(contract, "now", units=70) for _ in range(6000)))[-1]
wait_for(lambda: net.status(last) == "waiting")
user.do(cancel(lock[1]["nonce"]))
if not CONTROL:
    net.stop()
    time.sleep(10)
    net.up()
ended = net.ended(last)
seen = int.from_bytes(bytes.fromhex(ended["output"]), "little")
early = net.block(ended["ended_height"])[1]["time"] - seen
verdict(early > 4000, f"the call saw a time {early} ms before its block's")
