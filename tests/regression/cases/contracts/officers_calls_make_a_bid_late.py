"""Nine calls by an officer make a bid late that has only waited for a busy token.

An auction's board goes first. A bid comes in time, and keeps its place while a stranger's earlier calls to
the token run. Each call of an officer wakes the auction's line, so the bid is tried again and counts as
having waited once more. After the eighth it steps aside, and is told that it came when the last of those
calls did. With --control the officer makes only three calls.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
officer, ann, stranger = (Account(net, 2000 * COIN) for _ in range(3))
TOKEN = module("""(func (export "nop")) (func (export "work") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))""")
token = stranger.deploy(TOKEN + CALLABLE)
AUCTION = module(f"""(memory 1) (data (i32.const 0) {addresses([token])} "nop") (func (export "nop"))
  (func (export "seat") (call $storage_set (i32.const 33) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0)))
    (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")
auction = officer.deploy(AUCTION + section("marrowgate.board", b"\0\0\0\1" + sized(b"o")))
officer.do(call(auction, "seat", le(1, 4) + decode(officer.address) + b"\1"))

crowd = stranger.send(*[call(token, "work")] * 1500)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
(bid,) = ann.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) in ("waiting", "succeeded"))
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 2)
for _ in range(3 if CONTROL else 9):
    officer.do(call(auction, "nop"))
assert net.status(crowd[-1]) == "waiting", "the token must still be busy"
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") - deadline
say(f"the auction is told that the bid was held {told:+} ms from the deadline")
verdict(told > 0, "an officer's calls have made a timely bid late", "the bid is in time")
