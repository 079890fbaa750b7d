"""A call fails with an overdraft only because it was frozen, though its simulation says that it succeeds.

A contract pays a list that has its own address in it, asks another contract for a view, computes, and pays
its balance to the caller. With a short loop that succeeds, and the simulation of a long one does too. Sent,
the long one fails with `overdraft`, and its sender has paid for it. With --control the contract does not pay
itself first.

Promise: a long call has the result of the same call run in one piece (ledger.md, P6), and a simulation gives
what the call would do if it began now (reference/api.md).

Cause: `Nest::invoke` (crates/ledger/src/runtime/nest.rs) raises `Host::funds` by what the contract has paid
to itself. `Execution::freeze` does not save `funds`, and `Execution::thaw` takes the balance of the start for
it. A simulation never thaws.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.contracts import text
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

net = Net()
sender = Account(net, 20 * COIN)
oracle = sender.deploy(module('(memory (export "memory") 1) (func (export "price"))'))
to_itself = "" if CONTROL else "(call $transfer (i32.const 32) (i32.const 112))"
payer = sender.deploy(
    module(f"""(memory (export "memory") 1)
  (data (i32.const 200) {text(decode(oracle) + b"price")})
  (func (export "settle") (local $left i32)
    (call $context (i32.const 0))
    (drop (call $input (i32.const 300) (i32.const 4)))
    {to_itself}
    (drop (call $view (i32.const 200) (i32.const 232) (i32.const 5)
                      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    (local.set $left (i32.load (i32.const 300)))
    (loop $work (br_if $work (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    (call $transfer (i32.const 0) (i32.const 112)))""")
)
short = sender.do(call(payer, "settle", le(10, 4), units=50_000, value=COIN))
say("with a short loop the call has", short["status"])

rounds = le(1_000_000, 4)
simulated = net.json("contract", "simulate", payer, "settle", "--input", rounds.hex(), "--value", 1)[
    "failure"
]
long = sender.do(call(payer, "settle", rounds, units=50_000, value=COIN), 20)
say("with a long one the simulation's failure is", simulated, "and the call's", long.get("failure"))
verdict(
    not long.get("final") or (simulated is None) != (long["status"] == "succeeded"),
    f"the simulation gives the failure {simulated}, but the frozen call has {long.get('status')}",
    "the frozen call ends as its simulation does",
)
