"""Small payouts beside one large hidden layer leave an archive's index ever further behind the chain.

To list the payments of a call that lands with a layer, an archive reads the credits of all layers. A
stranger's call pays a base unit to 2 million accounts and never lands. The stranger then keeps landing calls
of 2,000 units that pay 330 accounts. Each takes the index a pass over the 2 million, so every account's
history, every contract's events and the treasuries' books answer 503, long after the stranger has stopped.
The chain has the fast profile's terms. --control has the endless call pay nobody.
"""

import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.contracts import deploy_all
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

HIDDEN = 1 if CONTROL else 2_000_000
CODE = module(f"""(memory 1) (data (i32.const 32) "\\01")
  (func $pay (param $left i32) (loop $next
    (i32.store8 (i32.const 0) (i32.shr_u (local.get $left) (i32.const 16)))
    (i32.store8 (i32.const 1) (i32.shr_u (local.get $left) (i32.const 8)))
    (i32.store8 (i32.const 2) (local.get $left))
    (call $transfer (i32.const 0) (i32.const 32))
    (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
  (func (export "hoard") (call $pay (i32.const {HIDDEN})) (loop br 0))
  (func (export "small") (call $pay (i32.const 330)))""")

net = Net(sets=["block_units=1000000"], settings=["chain.archive=true"])
stranger, user = Account(net, 200 * COIN), Account(net, COIN)
hoarder, *others = deploy_all(stranger, [CODE] * 21)
stranger.send(call(hoarder, "hoard", units=10**8, value=HIDDEN))
wait_for(lambda: any(it["units"] > 6.3 * HIDDEN for it in net.get("/v1/computations")["computations"]), 90)
before, began = net.balance(stranger.address), time.time()
ids = stranger.send(*[call(it, "small", units=2100, value=330) for it in others] * 30)
assert net.ended(ids[-1])["status"] == "succeeded"
spent = (before - net.balance(stranger.address)) / COIN
say(f"{len(ids)} small payouts landed in {time.time() - began:.0f} s, for {spent:.1f} coins")
history = f"{net.api(0)}/v1/accounts/{user.address}/history"
began, answers = time.time(), until(lambda: http(history)[0] == 200, 30, 0.5)
say(f"{time.time() - began:.0f} s after the last, a bystander's history gives", str(http(history))[:200])
verdict(not answers, "the archive's index has fallen far behind", "the archive kept up")
