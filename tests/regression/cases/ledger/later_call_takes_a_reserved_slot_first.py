"""A later long call passes an earlier one to the same contract, when a cancel frees their reserved slot.

Contracts A and B share a reservation, and the open slots are held. A call to A runs in the reserved slot, so
Alice's long call to B waits for it. A's caller cancels, and the same block holds Bob's long call to B. Bob's
runs at once, and Alice's after it, though she has waited in B's queue for 10 blocks. B has no board, and
nobody tips. With --control Bob's call comes in the block before the cancel.

Promise: a queue keeps its order, except that a board's calls may go first and short calls pass one that needs
a slot or memory (L7, ledger.md).

Cause: `finds_place` (crates/ledger/src/engine/scheduler/places.rs) answers yes as soon as `has_own_place`
does, without asking whether an earlier call waits in the long lane for that slot. A block's new calls run
before its queues are served.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call, cancel

net = Net(sets=["max_live=4"])
owner, alice, bob = (Account(net, 10**12) for _ in range(3))
code = module("""(func (export "endless") (loop $again (br $again)))
  (func (export "long") (local $i i32) (loop $again (br_if $again
    (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 2000000)))))""")
a, b, *others = [owner.deploy(code) for _ in range(5)]
net.json("contract", "reserve", a, b)
holders = [owner.sign(call(it, "endless", units=10**9)) for it in [a, *others]]
owner.post(holders)
wait_for(lambda: all(net.status(id) == "running" for id, _ in holders))
long = call(b, "long", units=100_000)
(first,) = alice.send(long)
wait_for(lambda: net.status(first) == "waiting")
say("Alice's call waits by block", net.height())
net.reach(net.height() + 10)
later, freeing = bob.sign(long), owner.sign(cancel(holders[0][1]["nonce"]))
if CONTROL:
    bob.post([later])
    wait_for(lambda: net.status(later[0]) == "waiting")
bob.post([freeing] if CONTROL else [freeing, later])
hers, his = net.ended(first), net.ended(later[0])
for name, it in ("Alice", hers), ("Bob", his):
    say(f"{name}'s call {it['status']}, and ran in blocks {it['started_height']} to {it['ended_height']}")
verdict(
    his["ended_height"] < hers["ended_height"],
    "a later long call passed one that waited in the same contract's queue",
    "the queue kept its order",
)
