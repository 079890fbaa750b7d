"""A timely bid through the owner's wallet is late after the auction's upgrade, though nothing has passed it.

The manual says that a trusted callee tells the calls that were held before its upgrade ended the time of the
latest call that passed them. This bid is held during the upgrade, and first waits behind a long call in the
wallet. When it goes to sleep, the ledger takes the present for that of a call that has passed it. With
--control an earlier bid has slept already, and was cancelled.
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
WALLET = module(f"""(memory 1) {SPIN} (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
    (call $output (i32.const 256) (i32.const 8)))""")
wallet = owner.deploy(WALLET)

migration = owner.sign(upgrade(auction, AUCTION, AUCTION, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
if CONTROL:
    earlier = bidder.sign(call(wallet, "bid"))
    bidder.post([earlier])
    wait_for(lambda: net.status(earlier[0]) == "waiting")
    bidder.do(cancel(earlier[1]["nonce"]))
long = stranger.sign(call(wallet, "main", units=10**8))
stranger.post([long])
wait_for(lambda: net.status(long[0]) == "running")
(bid,) = bidder.send(call(wallet, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 3)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 3)
stranger.do(cancel(long[1]["nonce"]))
assert net.reach(net.height() + 3)
owner.do(cancel(migration[1]["nonce"]))
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little")
say(f"the auction is told {told - deadline:+} ms from the deadline")
verdict(told > deadline, "a timely bid that nothing passed is late", "the bid kept its time")
