"""The audit rejects a sound chain for good, if `step_units` changes while a certain long call is frozen.

The call asks another contract for a view after its first run, and so fails. That failure names the size of a
first run as it is in the last step's block, not as it was when the call began. The audit runs the call again
on the state in which it began, gets the other number, and reports that freezing has changed the result.
Anyone can keep such a call running. The control changes `unit_price` instead.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.changing import Changing
from harness.contracts import addresses
from harness.modules import SPIN, module
from harness.signing import COIN, Account, call

net = Changing()
user = Account(net, 100 * COIN)
LATE = f"""(memory 1) (data (i32.const 0) {addresses([user.deploy(module(SPIN))])} "nop")
  (func (export "main") (local $i i32)
    (loop $again (br_if $again
      (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 25000000))))
    (drop (call $view (i32.const 0) (i32.const 32) (i32.const 3) {"(i32.const 0)" * 4})))"""
[id] = user.send(call(user.deploy(module(LATE)), "main", units=10**6))
wait_for(lambda: net.status(id) == "running")
assert net.change("--set", "unit_price=2" if CONTROL else "step_units=300")
assert net.status(id) == "running"
say("the call has failed:", net.ended(id)["failure"]["message"])
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
rejects = "ends otherwise in one piece" in audit.stdout
assert rejects or audit.returncode == 0
verdict(rejects, "the audit says that a sound chain breaks P6", "the audit passes")
