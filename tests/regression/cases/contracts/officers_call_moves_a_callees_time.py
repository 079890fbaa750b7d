"""One call by an officer makes a timely relayed bid late, though a direct bid that came after it is not.

A callable auction, whose board goes first, is busy. A bid comes in time through a wallet, and holds its
place. A direct one follows. After the deadline an officer makes some other call, which passes both. A
callee is never told less than its latest landing, so the relayed bid is told the officer's time. That is
past a call which is yet to run, so a relayed settlement would shut the direct bid out. With --control the
officer makes no call.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, ann, bob, stranger = (Account(net, 2000 * COIN) for _ in range(4))
# A bid returns the time at which it was held, and how many bids ran before it.
AUCTION = module("""(memory 1) (data (i32.const 32) "o") (func (export "nop"))
  (func (export "seat") (call $storage_set (i32.const 32) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "work") (local $n i32)
    (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))
  (func (export "bid") (call $context (i32.const 256))
    (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 408) (i32.const 8)))
    (call $output (i32.const 400) (i32.const 16))
    (i64.store (i32.const 8) (i64.add (i64.load (i32.const 408)) (i64.const 1)))
    (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 8)))""")
auction = owner.deploy(AUCTION + CALLABLE + section("marrowgate.board", b"\0\0\0\1" + sized(b"o")))
owner.do(call(auction, "seat", le(1, 4) + decode(owner.address) + b"\1"))
WALLET = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 16)))
    (call $output (i32.const 256) (i32.const 16)))""")
wallet = owner.deploy(WALLET)


def held(sender: Account, contract: str) -> str:
    (id,) = sender.send(call(contract, "bid"))
    wait_for(lambda: net.status(id) in ("waiting", "succeeded"))
    return id


crowd = stranger.send(*[call(auction, "work")] * 1000)
wait_for(lambda: all(net.status(it) in ("waiting", "succeeded") for it in crowd[-20:]))
bids = [held(ann, wallet), held(bob, auction)]
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 2)
assert CONTROL or owner.do(call(auction, "nop"))["status"] == "succeeded"
assert net.status(crowd[-1]) == "waiting", "the auction must still be busy"

outputs = [bytes.fromhex(net.ended(it)["output"]) for it in bids]
told = [int.from_bytes(it[:8], "little") - deadline for it in outputs]
for name, ms, output in zip(("the relayed", "the direct"), told, outputs, strict=True):
    say(f"{name} bid ran as number {output[8] + 1}, and was told {ms:+} ms from the deadline")
verdict(told[0] > 0, "an officer's call has made a relayed bid late", "both bids are in time")
