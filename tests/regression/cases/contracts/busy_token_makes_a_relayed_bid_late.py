"""A stranger who fills a token's line makes a timely bid late, if that comes through another contract.

A callable auction calls its token for each bid. One bid comes in time through a wallet, while a stranger's
calls to the token wait. It holds a place in the token's order, and none in the auction's, which it had
reached in time. When it runs again the auction is told the present time. Nothing is locked, and nobody else
calls the auction or the wallet. With --control the bid goes straight to the auction.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 2000 * COIN) for _ in range(3))
TOKEN = module("""(func (export "bid")) (func (export "work") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))""")


def caller_of(callee: str) -> bytes:
    """Its `bid` calls the callee's. It returns the callee's answer, or else the time at which it was held."""
    return module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "bid")
      (func (export "bid") (call $context (i32.const 256))
        (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
          (i32.const 0) (i32.const 128) (i32.const 400) (i32.const 8)))
        (call $output (i32.const 400) (i32.const 8)))""")


token = owner.deploy(TOKEN + CALLABLE)
auction = owner.deploy(caller_of(token) + CALLABLE)
wallet = bidder.deploy(caller_of(auction))
crowd = stranger.send(*[call(token, "work")] * 1000)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
(bid,) = bidder.send(call(auction if CONTROL else wallet, "bid"))
wait_for(lambda: net.status(bid) in ("waiting", "succeeded"))
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.status(crowd[-1]) == "waiting", "the token must still be busy"
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"the auction is told that the bid was held {told:+} ms from the deadline")
verdict(told > 0, "a stranger's calls to the token made a timely bid late", "the bid is in time")
