"""Small payouts in a token, beside one large one, leave an archive's index ever further behind the chain.

This is F1080 again, for tokens. To list the payments of a call that lands with a layer, an archive reads the
credits of all layers, unless it has noted that layer's payees. `Block::new`
(crates/ledger/src/engine/block.rs) gives those notes only to the layers of coins. `Token::read`
(world/tokens.rs) makes a token's layers without them, so `Layers::list` (world/layers/payees.rs) always reads
every credit of that token.

A stranger's contract mints a base unit of its own token to 2 million accounts, and never lands. Other
contracts of the stranger's keep paying that token to 330 accounts. Each takes the index a pass over the 2
million, so every account's history in coins too, every contract's events and the treasuries' books answer
503, long after the stranger has stopped. The promise is that an archive lists every change of a balance. The
chain has the fast profile's terms. --control has the endless call pay nobody.
"""

import time

from harness.addresses import decode
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.contracts import deploy_all
from harness.loopback import http
from harness.modules import HOST, module
from harness.net import Net
from harness.signing import COIN, Account, call, le

HOST.update(token_mint=(2, 0), token_transfer=(3, 0))
HIDDEN = 1 if CONTROL else 2_000_000


def paying(count: int, payment: str) -> str:
    return f"""(local $left i32) (local.set $left (i32.const {count})) (loop $next
    (i32.store8 (i32.const 0) (i32.shr_u (local.get $left) (i32.const 16)))
    (i32.store8 (i32.const 1) (i32.shr_u (local.get $left) (i32.const 8)))
    (i32.store8 (i32.const 2) (local.get $left))
    {payment}
    (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))"""


READ = "(drop (call $input (i32.const 64) (i32.const 48)))"
CODE = module(f"""(memory 1) (data (i32.const 32) "\\01")
  (func (export "give") {READ} (call $token_mint (i32.const 64) (i32.const 96)))
  (func (export "hoard") {paying(HIDDEN, "(call $token_mint (i32.const 0) (i32.const 32))")} (loop br 0))
  (func $small {paying(330, "(call $token_transfer (i32.const 64) (i32.const 0) (i32.const 32))")})
  (func (export "small") {READ} (call $small))""")

net = Net(sets=["block_units=1000000"], settings=["chain.archive=true"])
stranger, user = Account(net, 200 * COIN), Account(net, COIN)
token, *others = deploy_all(stranger, [CODE] * 21)
ids = stranger.send(*[call(token, "give", decode(it) + le(COIN, 16)) for it in others])
assert all(net.ended(it)["status"] == "succeeded" for it in ids)
stranger.send(call(token, "hoard", units=10**8))
wait_for(lambda: any(it["units"] > 6.3 * HIDDEN for it in net.get("/v1/computations")["computations"]), 90)
history = f"{net.api(0)}/v1/accounts/{user.address}/history"
wait_for(lambda: http(history)[0] == 200, 60, "the index's catching up with the large call")
before, began = net.balance(stranger.address), time.time()
ids = stranger.send(*[call(it, "small", decode(token), units=3000) for it in others] * 30)
assert net.ended(ids[-1])["status"] == "succeeded"
spent = (before - net.balance(stranger.address)) / COIN
say(f"{len(ids)} small payouts landed in {time.time() - began:.0f} s, for {spent:.1f} coins")
began, answers = time.time(), until(lambda: http(history)[0] == 200, 30, 0.5)
say(f"{time.time() - began:.0f} s after the last, a bystander's history gives", str(http(history))[:200])
verdict(not answers, "the archive's index has fallen far behind", "the archive kept up")
