"""A stranger's settlement is due while a timely bid still waits, once an officer has made any call.

A callable auction's board goes first. Before the deadline a stranger sends a settlement that names a token of
their own, which is in an upgrade, so it steps aside. They fill the auction's line, and a bid joins it in
time. After the deadline an officer makes some other call, and the stranger ends the upgrade. The settlement
takes the officer's time, and runs before the bid. With --control the officer makes no call.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 2000 * COIN) for _ in range(3))
AUCTION = module("""(memory 1) (data (i32.const 32) "onop") (func (export "nop"))
  (func (export "seat") (call $storage_set (i32.const 32) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "work") (local $n i32)
    (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))
  (func $bid (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))
  (func (export "settle") (drop (call $input (i32.const 0) (i32.const 32)))
    (drop (call $call (i32.const 0) (i32.const 33) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0))) (call $bid))""")
auction = owner.deploy(AUCTION + CALLABLE + section("marrowgate.board", b"\0\0\0\1" + sized(b"o")))
owner.do(call(auction, "seat", le(1, 4) + decode(owner.address) + b"\1"))
TOKEN = module(SPIN) + CALLABLE
(token,) = deploy_all(stranger, [TOKEN], upgradable=True)
migration = stranger.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
stranger.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")

(settlement,) = stranger.send(call(auction, "settle", decode(token)))
wait_for(lambda: net.status(settlement) == "waiting")
crowd = stranger.send(*[call(auction, "work")] * 1500)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
(bid,) = bidder.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 2)
assert CONTROL or owner.do(call(auction, "nop"))["status"] == "succeeded"
stranger.do(cancel(migration[1]["nonce"]))
ended = [net.ended(it) for it in (settlement, bid)]
assert ended[0]["ended_height"] < ended[1]["ended_height"], "the auction must still be busy"
told = [int.from_bytes(bytes.fromhex(it["output"]), "little") - deadline for it in ended]
say(f"the settlement is told {told[0]:+} ms from the deadline, and the bid after it {told[1]:+} ms")
verdict(told[0] > 0, "a settlement was due while a timely bid waited", "the settlement is not yet due")
