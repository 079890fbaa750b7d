"""A stranger makes a timely direct bid late, by cancelling nine long calls of their own.

Every place is taken, so the stranger's long calls to an auction wait for one. A bid comes in time, and keeps
its place while the stranger's earlier calls to the token run. Each cancel takes the head of the long lane,
which wakes the line though that sleeps for the bid. The bid is tried again, and counts as having waited once
more. After the eighth it steps aside, and a later call passes it. With --control only three are cancelled.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=2"])
owner, issuer, ann, stranger = (Account(net, 2000 * COIN) for _ in range(4))
TOKEN = module("""(func (export "nop")) (func (export "work") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))""")
token = issuer.deploy(TOKEN + CALLABLE)
AUCTION = module(f"""(memory 1) (data (i32.const 0) {addresses([token])} "nop") {SPIN}
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0)))
    (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")
auction = owner.deploy(AUCTION)


def sent(action: Action, status: str) -> int:
    signed = stranger.sign(action)
    stranger.post([signed])
    wait_for(lambda: net.status(signed[0]) == status)
    return int(signed[1]["nonce"])


for _ in range(2):
    sent(call(stranger.deploy(module(SPIN)), "main", units=10**8), "running")
long_calls = [sent(call(auction, "main", units=10**6), "waiting") for _ in range(9)]
crowd = stranger.send(*[call(token, "work")] * 1500)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
(bid,) = ann.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) in ("waiting", "succeeded"))
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
for nonce in long_calls[: 3 if CONTROL else 9]:
    stranger.do(cancel(nonce))
(later,) = stranger.send(call(auction, "nop"))
wait_for(lambda: net.status(later) in ("waiting", "succeeded"))
assert net.status(crowd[-1]) == "waiting", "the token must still be busy"
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"the auction is told that the bid was held {told:+} ms from the deadline")
verdict(told > 0, "a stranger's cancels have made a timely bid late", "the bid is in time")
