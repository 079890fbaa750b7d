"""Computations with full stacks and tables make a node write twice what the manual gives as the worst.

Only pages of memory count against what a block may freeze. A frozen machine can hold 160 KB of locals and
table elements besides. So a sender who keeps cancelling and restarting 500 such calls is never slowed down.
Default genesis. --control has the same pages, with no locals and no table.
"""

import time
from pathlib import Path

from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.contracts import deploy_all
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CODE = module(f"""(memory 1) (table {0 if CONTROL else 8192} funcref)
  (func $deep (param $left i32) (param i64) (local {"" if CONTROL else "i64 " * 4000})
    (if (local.get $left) (then (call $deep (i32.sub (local.get $left) (i32.const 1)) (local.get 1))))
    (loop (call $hash (i32.const 0) (i32.const 4000) (i32.const 64)) (br 0)))
  (func (export "main") (local $at i32)
    (loop $next (call $origin (local.get $at)) (i32.store offset=40 (local.get $at) (local.get $at))
      (local.set $at (i32.add (local.get $at) (i32.const 4096)))
      (br_if $next (i32.lt_u (local.get $at) (i32.const {14 * 4096}))))
    (call $deep (i32.const 3) (i64.load (i32.const 0))))""")

net = Net(block_time="2s")
stranger = Account(net, 100 * COIN)
contracts = deploy_all(stranger, [CODE] * 500)


def written() -> int:
    return int(capture(r"wchar: (\d+)", Path(f"/proc/{net.nodes[0].pid}/io").read_text()))


before, began = written(), time.time()
while time.time() < began + 40:
    calls = [stranger.sign(call(it, "main", units=10**5)) for it in contracts]
    last = stranger.post(calls)[-1]
    wait_for(lambda: net.status(last) != "pending")  # noqa: B023
    net.ended(stranger.send(*(cancel(it["nonce"]) for _, it in calls))[-1])
rate = (written() - before) / 1e6 / (time.time() - began)
say(f"the node wrote {rate:.1f} MB a second")
verdict(
    rate > 15, "frozen stacks escape the limit on what a block freezes", "the writes are within the bound"
)
