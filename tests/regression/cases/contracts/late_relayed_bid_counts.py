"""A bid that comes through another contract after the deadline counts as timely in a busy auction.

A stranger fills a callable auction's line before the deadline. After it they bid through a contract of their
own. That passes the line, and is told the time of the line's first call. With --control they bid directly.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, stranger = (Account(net, 2000 * COIN) for _ in range(2))
AUCTION = module("""(memory 1) (func (export "work") (local $n i32)
    (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))
  (func (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")
auction = owner.deploy(AUCTION + CALLABLE)
RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
    (call $output (i32.const 256) (i32.const 8)))""")
relay = stranger.deploy(RELAY)

crowd = stranger.send(*[call(auction, "work")] * 1500)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 2)
(bid,) = stranger.send(call(auction if CONTROL else relay, "bid"))
wait_for(lambda: net.status(bid) in ("waiting", "succeeded"))
assert net.status(crowd[-1]) == "waiting", "the auction must still be busy"
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"the auction is told that the bid was held {told:+} ms from the deadline")
verdict(told <= 0, "a busy auction took a late relayed bid for a timely one", "the bid is late")
