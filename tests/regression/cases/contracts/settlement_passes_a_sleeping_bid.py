"""A stranger's settlement passes a timely bid that waits for the auction's upgrade in its owner's wallet.

The auction does all that the manual asks: it judges by `held_ms`, and refuses bids once it is settled.
Under rules 4 the bid waits in the auction's line, ahead of the settlement, and counts. Under rules 5 it
sleeps in the wallet's, and the auction's line runs first. With --control the wallet is a stranger's.
Under rules 6 the migration cannot lock the auction.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 2000 * COIN) for _ in range(3))
AUCTION = module(f"""(memory 1) {SPIN}
  (func (export "settle") (call $storage_set (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1)))
  (func (export "bid") (br_if 0 (i32.lt_s (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1)
    (i32.const 8) (i32.const 1)) (i32.const 0))) unreachable)""")
AUCTION += CALLABLE
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)
WALLET = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0))))""")
wallet = (stranger if CONTROL else owner).deploy(WALLET)


def wait(sender: Account, action: Action) -> str:
    (id,) = sender.send(action)
    wait_for(lambda: net.status(id) == "waiting")
    return id


migration = owner.sign(upgrade(auction, AUCTION, AUCTION, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) in ("running", "failed"))
if net.status(migration[0]) == "failed":
    assert "never locks" in net.ended(migration[0])["failure"]["message"]
    refused = bidder.do(call(wallet, "bid"))["status"] != "succeeded"
    verdict(refused, "the timely bid was refused", "the long migration fails, and the bid counts at once")
bid = wait(bidder, call(wallet, "bid"))
assert net.reach(net.height() + 10)
settlement = wait(stranger, call(auction, "settle"))
owner.do(cancel(migration[1]["nonce"]))
assert net.ended(settlement)["status"] == "succeeded"
say("the timely bid has", status := net.ended(bid)["status"])
verdict(status != "succeeded", "a later settlement passed a timely bid, which was refused", "the bid counts")
