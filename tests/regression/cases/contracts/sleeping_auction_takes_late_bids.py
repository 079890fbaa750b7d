"""While an auction's token is being upgraded, anyone can bid after the deadline, with no flood.

A callable auction and its token have one deployer. During the token's upgrade one call that needs the token
comes before the deadline, and the auction's line sleeps. Long after it, a stranger bids through a contract of
their own. That lands at once, and is told the sleeping call's time. With --control they bid directly.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, stranger = (Account(net, 2000 * COIN) for _ in range(2))
TOKEN = module(SPIN) + CALLABLE
(token,) = deploy_all(owner, [TOKEN], upgradable=True)


def calling(callee: str, method: str) -> str:
    return f"""(memory 1) (data (i32.const 0) {addresses([callee])} "{method}")
      (func (export "relay") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
        (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
        (call $output (i32.const 256) (i32.const 8)))"""


BID = '(func (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))'
auction = owner.deploy(module(calling(token, "nop") + BID) + CALLABLE)
relay = stranger.deploy(module(calling(auction, "bid")))
migration = owner.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
(sleeper,) = stranger.send(call(auction, "relay"))
wait_for(lambda: net.status(sleeper) == "waiting")
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 50)
(bid,) = stranger.send(call(auction, "bid") if CONTROL else call(relay, "relay"))
wait_for(lambda: net.status(bid) in ("waiting", "succeeded"))
owner.do(cancel(migration[1]["nonce"]))
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"a bid that was sent 50 blocks late is told {told:+} ms from the deadline")
verdict(told <= 0, "a sleeping auction took a late relayed bid for a timely one", "the bid is late")
