"""A long call that needs no large memory waits for the pool, though places are free.

Eight calls hold the pool, and a stranger's call of 128 MiB waits for it in a contract's long lane. An
ordinary long call to that contract comes while every place is held for a moment, and joins the lane. Only the
lane's first call can claim a place, so it then waits for as long as the pool is held. A later call just like
it runs. The chain has 12 places. --control leaves out the stranger's waiting call.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all, with_memory
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CODE = module(f"""(memory 1) {SPIN} (func (export "work") (local $i i32) (loop $again
  (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 300000)))))""")

net = Net(sets=["max_live=12"])
stranger, user = Account(net, 2000 * COIN), Account(net, 10 * COIN)
contract, *others = deploy_all(stranger, [CODE] * 13)
endless = [call(it, "main", units=10**8) for it in others]
holders = [stranger.sign(it) for it in [with_memory(it, 128) for it in endless[:8]] + endless[8:]]
stranger.post(holders)
wait_for(lambda: all(net.status(id) == "running" for id, _ in holders))
if not CONTROL:
    (large,) = stranger.send(with_memory(call(contract, "work", units=128_000), 128))
    wait_for(lambda: net.status(large) == "waiting")
ordinary = call(contract, "work", units=10_000, tip=1)
(first,) = user.send(ordinary)
wait_for(lambda: net.status(first) == "waiting")
freed = net.ended(stranger.send(*(cancel(it["nonce"]) for _, it in holders[8:]))[-1])["ended_height"]
net.reach(freed + 40)
status = net.get(f"/v1/transactions/{first}")
say(f"40 blocks after 4 places came free, the ordinary call is {status['status']}:", status.get("waiting"))
say("a later call just like it has", user.do(ordinary, 10)["status"])
verdict(status["status"] == "waiting", "a call that waits for memory holds up an ordinary one", "it ran")
