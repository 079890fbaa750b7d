"""Since receipts count as bytes, 50,000 waiting calls of under 70 units that write nothing miss 15 blocks.

Each `output` counts 256 bytes, or 8 microseconds, for 116 fuel, though it only replaces the one before it
(`count_record` in the host of crates/ledger). Each call here sets an empty output 250 times. With --events it
emits 55 small events instead. Default genesis and settings. --control runs release 96606b1.
"""

import sys

from harness.case import BINARY, CONTROL, say, second_release, until, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CALLS, EVENTS = 50_000, "--events" in sys.argv
EVENT = "(call $event (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1))"
CODE = module(f"""(memory 1) (data (i32.const 0) "e") (func (export "spin") (loop br 0))
  (func (export "say") (local $left i32) (local.set $left (i32.const {55 if EVENTS else 250}))
    (loop $again {EVENT if EVENTS else "(call $output (i32.const 0) (i32.const 0))"}
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(block_time="2s", binary=second_release() if CONTROL else BINARY)
user = Account(net, 1000 * COIN)
contract = user.deploy(CODE)
assert user.do(call(contract, "say", units=70))["status"] == "succeeded"
lock = user.sign(call(contract, "spin", units=10**8))
user.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
for _ in range(0, CALLS, 5000):
    last = user.send(*[call(contract, "say", units=70)] * 5000)[-1]
wait_for(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == CALLS, 120)
lifted = user.do(cancel(lock[1]["nonce"]))["ended_height"]
until(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == 0, 130)
ended = net.ended(last, 10)
blocks = (ended.get("ended_height") or net.height()) - lifted
say("the last call:", ended["status"])
verdict(blocks > 15, f"the line took {blocks} blocks after the lock had lifted")
