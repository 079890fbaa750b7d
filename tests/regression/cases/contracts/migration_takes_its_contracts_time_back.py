"""A migration that has stepped aside is told a time before that of the direct calls which have passed it.

It calls a stranger's token, which is in an upgrade. A later direct call lands meanwhile. Any other call that
has stepped aside then takes that call's time. With --control the same method is run by an ordinary call.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, stranger = (Account(net, 2000 * COIN) for _ in range(2))
TOKEN = module(SPIN) + CALLABLE
(token,) = deploy_all(stranger, [TOKEN], upgradable=True)
AUCTION = module(f"""(memory 1) (data (i32.const 0) {addresses([token])} "nop")
  (func $time (export "time") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))
  (func (export "pay") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0))) (call $time))""")
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)

lock = stranger.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
(waiter,) = owner.send(call(auction, "pay") if CONTROL else upgrade(auction, AUCTION, AUCTION, "pay"))
wait_for(lambda: net.status(waiter) == "waiting")
assert net.reach(net.height() + 10)
direct = stranger.do(call(auction, "time"))
stranger.do(cancel(lock[1]["nonce"]))
first, second = (int.from_bytes(bytes.fromhex(it["output"]), "little") for it in (direct, net.ended(waiter)))
say(f"from one call to the next, the auction's time moves by {second - first:+} ms")
verdict(second < first, "a migration was told a time before that of an earlier call", "the time goes on")
