"""A rival's tip of one base unit makes an unreserved long call many times slower, with its contract locked.

With --control the rival does not tip.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="100ms")
owner, rival = Account(net, 100 * COIN), Account(net, 10**5 * COIN)
spinner = rival.deploy(module(SPIN))
contract = owner.deploy(
    module("""(func (export "work") (local $i i32)
  (loop (br_if 0 (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 3000000)))))""")
)
alone = owner.do(call(contract, "work", units=10**6))
rival.send(call(spinner, "main", units=10**9, tip=int(not CONTROL)))
wait_for(lambda: net.get(f"/v1/accounts/{spinner}").get("locked"))
blocks = alone["ended_height"] - alone["started_height"] + 1
assert alone["status"] == "succeeded" and blocks > 2, alone
(id,) = owner.send(call(contract, "work", units=10**6))
wait_for(lambda: net.status(id) in ("running", "succeeded"))
assert net.reach(net.height() + 10 * blocks)
verdict(net.status(id) == "running", f"a call of {blocks} blocks still runs after ten times that", "it ended")
