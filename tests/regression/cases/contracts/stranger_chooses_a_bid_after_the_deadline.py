"""A stranger chooses his bid after the deadline, and the auction is told that it was in time.

The owner's router bids what a contract that the bidder names says, such as his token or his vault. The
stranger locks the router with a long call, and parks his bid behind that. After the deadline, and after the
auction has run direct calls, he reads the rival's bid, writes a higher one into his own contract, and
cancels the lock. The manual grants this only to the deployer's contracts. With --control the router is his.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, rival, stranger = (Account(net, 2000 * COIN) for _ in range(3))
# It gives the time that it is told, and then the bid.
AUCTION = """(memory 1) (func (export "bid") (call $context (i32.const 256))
  (drop (call $input (i32.const 408) (i32.const 8))) (call $output (i32.const 400) (i32.const 16)))"""
auction = owner.deploy(module(AUCTION) + CALLABLE)
VAULT = """(memory 1)
  (func (export "set") (drop (call $input (i32.const 8) (i32.const 8)))
    (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 8)))
  (func (export "bid")
    (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 8)))
    (call $output (i32.const 8) (i32.const 8)))"""
vault = stranger.deploy(module(VAULT) + CALLABLE)
ROUTER = module(f"""(memory 1) {SPIN} (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $input (i32.const 64) (i32.const 32)))
    (drop (call $call (i32.const 64) (i32.const 32) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 200) (i32.const 8)))
    (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 200)
      (i32.const 8) (i32.const 128) (i32.const 256) (i32.const 16)))
    (call $output (i32.const 256) (i32.const 16)))""")
router = (stranger if CONTROL else owner).deploy(ROUTER)


def told(output: str) -> list[int]:
    return [int.from_bytes(bytes.fromhex(output)[at : at + 8], "little") for at in (0, 8)]


lock = stranger.sign(call(router, "main", units=10**8))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
(bid,) = stranger.send(call(router, "bid", decode(vault)))
wait_for(lambda: net.status(bid) == "waiting")
deadline, best = told(rival.do(call(auction, "bid", le(700, 8)))["output"])
assert net.reach(net.height() + 30)
assert told(rival.do(call(auction, "bid"))["output"])[0] > deadline
stranger.do(call(vault, "set", le(best + 1, 8)))
stranger.do(cancel(lock[1]["nonce"]))
time, amount = told(net.ended(bid)["output"])
assert amount == best + 1
say(f"the auction is told of a bid of {amount}, at {time - deadline:+} ms from the deadline")
verdict(time <= deadline, "a bid that a stranger chose after the deadline is timely", "it is late")
