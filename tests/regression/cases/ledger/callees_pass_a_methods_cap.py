"""A method that is capped at 50 units uses 1,700 through a callee, and its sender pays for them all.

A callee is offered all that is left of the first run, whatever its caller's cap.
--control does the same work in the capped method itself.
"""

from harness.case import CONTROL, say, verdict
from harness.contracts import addresses
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le

WORK = """(local $i i32) (loop $again
  (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 120000))))"""
ASK = f"(drop (call $view (i32.const 0) (i32.const 32) (i32.const 1) {'(i32.const 0)' * 4}))"

net = Net()
author, user = Account(net, COIN), Account(net, COIN)
callee = author.deploy(module(f'(func (export "v") {WORK})'))
CODE = module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "v")
  (func (export "m") {WORK if CONTROL else ASK})""")
done = user.do(call(author.deploy(CODE + section("marrowgate.caps", le(50, 8) + b"\1m")), "m", units=2000))
used = 2000 - int(done["refund"])
say(f"the call failed with {done['failure']['code']}, and paid for {used} units of execution")
verdict(used > 50, "a call used more than its method's cap", "the cap held")
