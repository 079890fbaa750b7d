"""A long call that has paid itself stops every node at its next payment, before it ever lands.

A contract pays its own address, asks another contract for a view, and pays its balance to the caller. It then
computes for longer than a first run, and makes one more payment, of nothing. With a short loop the call
succeeds. With a long one every node panics in the step that makes that payment, and again at each start. So a
fix of the landing alone, in `Block::end`, leaves the chain open to the same call. With --control the contract
does not pay itself first.

Promise: no transaction can make a block invalid, and a long call has the result of the same call run in one
piece (ledger.md, P6).

Cause: `Nest::invoke` (crates/ledger/src/runtime/nest.rs) raises `Host::funds` by what the contract has paid
to itself, but `funds` is not frozen. `Execution::thaw` sets it back to the balance of the start, which
`effects.paid` now exceeds, and `funds - paid` overflows in `Host::check_funds` (runtime/host.rs).
"""

from harness.addresses import decode
from harness.case import CONTROL, say, until, verdict
from harness.contracts import text
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

net = Net(4)
stranger = Account(net, 20 * COIN)
oracle = stranger.deploy(module('(memory (export "memory") 1) (func (export "price"))'))
to_itself = "" if CONTROL else "(call $transfer (i32.const 32) (i32.const 112))"
payer = stranger.deploy(
    module(f"""(memory (export "memory") 1)
  (data (i32.const 200) {text(decode(oracle) + b"price")})
  (func (export "settle") (local $left i32)
    (call $context (i32.const 0))
    (drop (call $input (i32.const 300) (i32.const 4)))
    {to_itself}
    (drop (call $view (i32.const 200) (i32.const 232) (i32.const 5)
                      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    (call $transfer (i32.const 0) (i32.const 112))
    (local.set $left (i32.load (i32.const 300)))
    (loop $work (br_if $work (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    (call $transfer (i32.const 0) (i32.const 400)))""")
)
short = stranger.do(call(payer, "settle", le(10, 4), units=50_000, value=COIN))
say("with a short loop the call has", short["status"])

height = net.height()
long = net.ended(stranger.send(call(payer, "settle", le(1_000_000, 4), units=50_000, value=COIN))[0], 20)
until(lambda: not any(map(net.alive, range(net.count))), 2)
say("with a long one:", long.get("status"), "and the nodes are", net.states())
stopped = [i for i in range(net.count) if not net.alive(i)]
for i in stopped:
    say(f"node {i} said:", net.log(i, 2))
    net.start(i)
goes_on = until(lambda: all(net.alive(i) and net.height(i) > height + 20 for i in range(net.count)), 15)
say("after starting those that had stopped:", net.states())
verdict(
    stopped or not goes_on or not long.get("final"),
    f"{len(stopped)} of {net.count} nodes stopped, and the chain {'went on' if goes_on else 'stays halted'}",
    "the call ended, and the chain goes on",
)
