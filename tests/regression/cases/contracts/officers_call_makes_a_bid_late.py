"""Any call by an officer makes the first bid late that waits for a trusted callee, though later bids are not.

An auction's board goes first, and also holds the authority of the price feed that bids call. Two bids come
in time while the feed is upgraded, and keep their places. After the deadline an officer makes some other
call. That passes them, so the first bid is told that it came when the officer's call did. The second never
met the upgrade, and keeps its time. With --control the officer makes no call.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
officer, ann, bob = (Account(net, 200 * COIN) for _ in range(3))
FEED = module(SPIN) + CALLABLE
(feed,) = deploy_all(officer, [FEED], upgradable=True)
AUCTION = module(f"""(memory 1) (data (i32.const 0) {addresses([feed])} "nop") (func (export "nop"))
  (func (export "seat") (call $storage_set (i32.const 33) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0)))
    (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")
auction = officer.deploy(AUCTION + section("marrowgate.board", b"\0\0\0\1" + sized(b"o")))
officer.do(call(auction, "seat", le(1, 4) + decode(officer.address) + b"\1"))

lock = officer.sign(upgrade(feed, FEED, FEED, "main", 10**8))
officer.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")


def bid(bidder: Account) -> str:
    (id,) = bidder.send(call(auction, "bid"))
    wait_for(lambda: net.status(id) == "waiting")
    return id


bids = bid(ann), bid(bob)
assert net.reach(net.height() + 5)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 5)
if not CONTROL:
    (other,) = officer.send(call(auction, "nop"))
    wait_for(lambda: net.status(other) == "waiting")
officer.do(cancel(lock[1]["nonce"]))
told = [int.from_bytes(bytes.fromhex(net.ended(it)["output"]), "little") - deadline for it in bids]
say("the bids are told that they were held so many ms after the deadline:", *told)
verdict(told[0] > 0, "an officer's call has made the first bid late", "both bids are in time")
