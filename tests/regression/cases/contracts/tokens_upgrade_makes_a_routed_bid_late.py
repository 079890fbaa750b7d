"""A timely bid is late because the auction's token is upgraded, though nothing passes it.

One owner has a router, an auction and a token. A bid goes through the router to the auction, which calls the
token. That is in an upgrade, so the bid keeps its place in the router's line. Only the contract that was
upgraded is then told the bid's time, and the auction is told the present. Rules 4 told both the bid's time.
With --control the auction is upgraded instead.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder = (Account(net, 2000 * COIN) for _ in range(2))


def caller_of(callee: str, output_at: int) -> bytes:
    """Its `bid` gives the callee's output from 512, or its own time from 400."""
    return module(f"""(memory 1) {SPIN} (data (i32.const 0) {addresses([callee])} "bid")
      (func (export "bid") (call $context (i32.const 256))
        (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
          (i32.const 0) (i32.const 128) (i32.const 512) (i32.const 8)))
        (call $output (i32.const {output_at}) (i32.const 8)))""")


TOKEN = module(f'{SPIN} (func (export "bid"))') + CALLABLE
(token,) = deploy_all(owner, [TOKEN], upgradable=True)
AUCTION = caller_of(token, 400) + CALLABLE
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)
router = owner.deploy(caller_of(auction, 512))

contract, code = (auction, AUCTION) if CONTROL else (token, TOKEN)
migration = owner.sign(upgrade(contract, code, code, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
(bid,) = bidder.send(call(router, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 3)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 10)
owner.do(cancel(migration[1]["nonce"]))
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little")
say(f"the auction is told {told - deadline:+} ms from the deadline")
verdict(told > deadline, "waiting for the token's lock made a timely bid late", "the bid kept its time")
