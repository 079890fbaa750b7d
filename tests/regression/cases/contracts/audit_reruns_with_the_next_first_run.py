"""`audit` fails a sound chain for good, if a call that asks another too late began in a handover's block.

Someone keeps sending calls that work for 2,500 units and then call another contract, and so fail. The
producers raise `step_units`, which makes a first run 4,000 units. The block with the handover still runs
under the old parameters, but the audit runs its call again on the state after it, where it succeeds. With
--control they change the price instead.
"""

import threading

from harness.case import CONTROL, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="500ms", sets=["max_live=100"])
user, done = Account(net, 1000 * COIN), threading.Event()
callee = user.deploy(module(SPIN) + CALLABLE)
LATE = module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "nop")
  (func (export "late") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 180000))))
  (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0) (i32.const 0)
    (i32.const 128) (i32.const 0) (i32.const 0))))""")
callers = deploy_all(user, [LATE] * 10)
assert user.do(call(callers[0], "late", units=5000))["failure"]["code"] == "cannot_call"


def send() -> None:
    while not done.wait(0.2):
        callers.append(callers.pop(0))
        user.send(call(callers[0], "late", units=5000))


threading.Thread(target=send, daemon=True).start()
change = "unit_price=2" if CONTROL else "step_units=500"
net.json("chain", "propose", "--set", change, key=net.home(0) / "key.json")
wait_for(lambda: net.get("/v1/chain")["epoch"] == 1)
assert net.reach(net.height() + 4)
done.set()
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict("otherwise in one piece" in audit.stdout + audit.stderr, "the audit fails a sound chain", "it passes")
