"""A call that comes through another contract passes the calls that wait in a callable contract's line.

A stranger fills an auction's line with slow calls, so that a bid has to wait. They then settle the auction
through a contract of their own, which calls it at once. --control settles it directly.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net()
bidder, stranger = Account(net, COIN), Account(net, 100 * COIN)
NOTHING = "(i32.const 0)"
AUCTION = module(f"""(memory 1) {SPIN} (func (export "bid") (call $storage_set {NOTHING * 4}))
  (func (export "settle") (i32.store (i32.const 0) (call $storage_get {NOTHING * 5}))
    (call $output (i32.const 0) (i32.const 1)))""")
auction = bidder.deploy(AUCTION + CALLABLE)
RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "settle")
  (func (export "settle") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 6) {NOTHING * 2}
    (i32.const 128) (i32.const 64) (i32.const 1))) (call $output (i32.const 64) (i32.const 1)))""")
relay = stranger.deploy(RELAY)
flood = stranger.send(*[call(auction, "main")] * 4_000)
wait_for(lambda: net.status(flood[-1]) == "waiting")
(bid,) = bidder.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
settled = stranger.do(call(auction if CONTROL else relay, "settle"), 200)
assert settled["status"] == "succeeded", settled
verdict(settled["output"] != "00", "the settlement passed a bid that waited", "the bid came first")
