"""A late call that waits for an auction's upgrade makes a timely bid through the owner's own contract late.

The bid sleeps in the line of the wallet, which trusts the auction. A direct call from after the deadline
waits in the auction's line, and runs first when the lock ends. The bid takes its time. With --control the
wallet is a stranger's, so the bid waits in the auction's line, ahead of the late call.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 2000 * COIN) for _ in range(3))
BID = '(func (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))'
AUCTION = module(f"(memory 1) {SPIN} {BID}") + CALLABLE
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)
WALLET = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
    (call $output (i32.const 256) (i32.const 8)))""")
wallet = (stranger if CONTROL else owner).deploy(WALLET)

migration = owner.sign(upgrade(auction, AUCTION, AUCTION, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
bids = bidder.send(*[call(wallet, "bid")] * 200)
wait_for(lambda: all(net.status(it) == "waiting" for it in bids))
assert net.reach(net.height() + 3)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 3)
(late,) = stranger.send(call(auction, "bid"))
wait_for(lambda: net.status(late) == "waiting")
owner.do(cancel(migration[1]["nonce"]))
told = [int.from_bytes(bytes.fromhex(net.ended(it)["output"]), "little") for it in bids]
late_bids = sum(it > deadline for it in told)
say(f"{late_bids} of {len(bids)} timely bids are told a time after the deadline")
verdict(late_bids > 0, "a late call passed timely bids and made them late", "the bids kept their time")
