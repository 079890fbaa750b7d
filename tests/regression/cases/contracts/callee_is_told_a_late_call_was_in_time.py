"""Anyone can bid in a callable auction long after its deadline, with a bid that they choose only then.

The auction judges its deadline by the time at which a block first held the call, as the manual says. A callee
is given that time from the outermost call. So a stranger parks a call behind a lock on a contract of their
own, waits until bidding is over, writes a higher bid where that contract will read it, and lifts the lock.
--control parks the call after the deadline.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le

net = Net()
honest, stranger = Account(net, 10 * COIN), Account(net, 100 * COIN)
deadline = time.time() + 6
KEEP = """(drop (call $input (i32.const 8) (i32.const 4)))
  (call $storage_set (i32.const 0) (i32.const 0) (i32.const 8) (i32.const 4))"""
READ = "(drop (call $storage_get (i32.const {}) (i32.const 0) (i32.const 0) (i32.const 64) (i32.const 4)))"
AUCTION = module(f"""(memory 1)
  (func (export "bid") (call $context (i32.const 256))
    (if (i64.gt_u (i64.load offset=144 (i32.const 256)) (i64.const {int(deadline * 1000)}))
      (then unreachable))
    {KEEP})
  (func (export "last") {READ.format(0)} (call $output (i32.const 64) (i32.const 4)))""")
auction = honest.deploy(AUCTION + CALLABLE)
note = stranger.deploy(module(f'(memory 1) (func (export "write") {KEEP})'))
PROXY = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "spin") (loop br 0))
  (func (export "relay") {READ.format(1)} (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3)
    (i32.const 64) (i32.const 4) (i32.const 128) (i32.const 0) (i32.const 0))))""")
proxy = stranger.deploy(PROXY, [note])


def last_bid() -> int:
    output = net.json("contract", "view", auction, "last", "--input", "")["output"]
    return int.from_bytes(bytes.fromhex(output), "little")


def park() -> str:
    (id,) = stranger.send(call(proxy, "relay"))
    wait_for(lambda: net.status(id) == "waiting")
    return id


lock = stranger.sign(call(proxy, "spin", units=10**7))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
parked = "" if CONTROL else park()
assert honest.do(call(auction, "bid", le(700, 4)))["status"] == "succeeded"
time.sleep(deadline + 5 - time.time())
assert honest.do(call(auction, "bid", le(800, 4)))["status"] == "failed"
say(f"5 s after the deadline the auction refuses bids, and its last is {last_bid()}. It was never locked")
parked = parked or park()
stranger.do(call(note, "write", le(last_bid() + 1, 4)))
stranger.do(cancel(lock[1]["nonce"]))
say(f"the stranger's call has {net.ended(parked)['status']}, and the last bid is {last_bid()}")
verdict(
    last_bid() != 700, "a bid that was chosen after the deadline counts as in time", "the late bid failed"
)
