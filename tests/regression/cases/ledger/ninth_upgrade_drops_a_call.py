"""A call that waits for upgrades is dropped, and pays, when it meets the ninth lock.

It calls nine contracts, each of which an upgrade has locked. The locks lift one after another. With --control
there are eight.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net, count, code = Net(), 8 if CONTROL else 9, module(SPIN) + CALLABLE
owner, user = Account(net, 1000 * COIN), Account(net, 10 * COIN)
contracts = deploy_all(owner, [code] * count, upgradable=True)
CALL = """(drop (call $call (i32.const {}) (i32.const 512) (i32.const 3)
  (i32.const 0) (i32.const 0) (i32.const 1024) (i32.const 0) (i32.const 0)))"""
RELAY = f"""(memory 1) (data (i32.const 0) {addresses(contracts)}) (data (i32.const 512) "nop")
  (func (export "all") {" ".join(CALL.format(32 * i) for i in range(count))})"""
relay = user.deploy(module(RELAY))
locks = [owner.sign(upgrade(it, code, code, "main", 5 * 10**7)) for it in contracts]
owner.post(locks)
wait_for(lambda: all(net.status(id) == "running" for id, _ in locks))
(waiting,) = user.send(call(relay, "all"))
wait_for(lambda: net.status(waiting) == "waiting")
for _, lock in locks:
    owner.do(cancel(lock["nonce"]))
    assert net.reach(net.height() + 2)
ended = net.ended(waiting)
say("the call has", ended["status"], "and paid", ended["fee"], ended.get("failure") or "")
verdict(ended["status"] != "succeeded", f"a waiting call was dropped: {ended.get('failure')}", "the call ran")
