"""A bid that waits for an auction's upgrade is late only if it came through the owner's own contract.

A bid comes in time through a wallet of the auction's deployer, while an upgrade has locked the auction. The
wallet trusts the auction, so the bid sleeps in the wallet's line, and the auction's line stays empty. When
the lock ends after the deadline, the auction is told the present time. With --control the wallet is a
stranger's, so the bid waits in the auction's line and keeps its time.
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
(bid,) = bidder.send(call(wallet, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 3)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 20)
owner.do(cancel(migration[1]["nonce"]))
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"the auction is told that the bid was held {told:+} ms from the deadline")
verdict(told > 0, "waiting for the auction's lock made a timely bid late", "the bid kept its time")
