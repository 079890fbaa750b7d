"""A settlement that was sent too early counts as due, and runs before a timely bid in the same line.

A callable auction is in an upgrade that lasts past its deadline. A stranger settles it before the deadline,
through a contract of their own, and that call waits in the auction's line. A timely bid waits behind it. The
settlement is then told the present time, so the auction closes without the bid. --control settles directly.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 200 * COIN) for _ in range(3))
AUCTION = module(f"""(memory 1) {SPIN} (func (export "bid") (export "settle")
  (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")
AUCTION += CALLABLE
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)
RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "settle")
  (func (export "settle") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 6) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 64) (i32.const 8)))
    (call $output (i32.const 64) (i32.const 8)))""")
relay = stranger.deploy(RELAY)
migration = owner.sign(upgrade(auction, AUCTION, AUCTION, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
(settle,) = stranger.send(call(auction if CONTROL else relay, "settle"))
wait_for(lambda: net.status(settle) == "waiting")
(bid,) = bidder.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
time.sleep(3)
owner.do(cancel(migration[1]["nonce"]))
first, second = (int.from_bytes(bytes.fromhex(net.ended(it)["output"]), "little") for it in (settle, bid))
say(f"the settlement, which ran first, is told a time {first - second:+} ms from that of the bid behind it")
verdict(first > second, "the auction's time passed a bid that still waited", "its time never went back")
