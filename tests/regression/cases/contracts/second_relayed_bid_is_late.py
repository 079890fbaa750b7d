"""Of two timely bids through one contract, the second is passed by later calls, and told it is late.

A callable auction is busy with a stranger's calls. Two bids come in time through the same contract, such as
a shared wallet. Only the first holds a place in the auction's order, and the second waits behind it with
none. So a direct bid from after the deadline runs before it, and the auction is told that it came after the
deadline too. Nothing is locked or upgraded. With --control each bid comes through a contract of its own.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, ann, bob, stranger = (Account(net, 2000 * COIN) for _ in range(4))
# A bid returns the time at which it was held, and how many bids ran before it.
AUCTION = module("""(memory 1) (func (export "work") (local $n i32)
    (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))
  (func (export "bid") (call $context (i32.const 256))
    (drop (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 408) (i32.const 8)))
    (call $output (i32.const 400) (i32.const 16))
    (i64.store (i32.const 8) (i64.add (i64.load (i32.const 408)) (i64.const 1)))
    (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8) (i32.const 8)))""")
auction = owner.deploy(AUCTION + CALLABLE)
WALLET = module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 16)))
    (call $output (i32.const 256) (i32.const 16)))""")
wallets = owner.deploy(WALLET), owner.deploy(WALLET)


def held(sender: Account, contract: str) -> str:
    (id,) = sender.send(call(contract, "bid"))
    wait_for(lambda: net.status(id) in ("waiting", "succeeded"))
    return id


crowd = stranger.send(*[call(auction, "work")] * 1000)
wait_for(lambda: all(net.status(it) in ("waiting", "succeeded") for it in crowd[-20:]))
bids = [held(ann, wallets[0]), held(bob, wallets[CONTROL])]
assert net.reach(net.height() + 2)
deadline = net.block(net.height())[1]["time"]
assert net.reach(net.height() + 2)
bids.append(held(stranger, auction))
assert net.status(crowd[-1]) == "waiting", "the auction must still be busy"

outputs = [bytes.fromhex(net.ended(it)["output"]) for it in bids]
told = [int.from_bytes(it[:8], "little") - deadline for it in outputs]
for name, ms, output in zip(("Ann's", "Bob's", "the late"), told, outputs, strict=True):
    say(f"{name} bid ran as number {output[8] + 1}, and was told {ms:+} ms from the deadline")
verdict(
    told[1] > 0, "a busy auction took a timely relayed bid for a late one", "both relayed bids are in time"
)
