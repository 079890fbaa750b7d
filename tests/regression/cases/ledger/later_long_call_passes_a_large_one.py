"""A later long call passes an earlier one to the same contract that waits for memory.

Eight calls hold the pool. Alice's long call asks for 32 MiB, and waits in its contract's queue. Ten blocks
later she sends the same call with ordinary memory. It takes several blocks, and lands before the first has
begun. With --control the first asks for no memory.

Promise: a queue keeps its order, except that a board's calls may go first and *short* calls pass one that
needs a slot or memory (L7, ledger.md).

Cause: `lane_for_place` (crates/ledger/src/engine/scheduler/places.rs) gives large calls a lane of their own,
which ordinary long calls ignore. That looks deliberate, as the fix of `ordinary_call_waits_for_memory`, so it
may be the promise that is out of date.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all, with_memory
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CODE = module(f"""(memory 1) {SPIN} (func (export "work") (local $i i32) (loop $again
  (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 2000000)))))""")

net = Net()
stranger, alice = Account(net, 2000 * COIN), Account(net, 10 * COIN)
contract, *others = deploy_all(stranger, [CODE] * 9)
holders = [stranger.sign(with_memory(call(it, "main", units=10**8), 128)) for it in others]
stranger.post(holders)
wait_for(lambda: all(net.status(id) == "running" for id, _ in holders))
work = call(contract, "work", units=128_000)
(first,) = alice.send(work if CONTROL else with_memory(work, 32))
wait_for(lambda: net.status(first) in ("waiting", "running", "succeeded"))
net.reach(net.height() + 10)
(second,) = alice.send(work)
net.ended(second, 30)
stranger.send(*(cancel(it["nonce"]) for _, it in holders))
earlier, later = net.ended(first), net.ended(second)
for name, it in ("earlier", earlier), ("later", later):
    say(f"the {name} call {it['status']}, and ran in blocks {it['started_height']} to {it['ended_height']}")
verdict(
    later["started_height"] < later["ended_height"] < earlier["ended_height"],
    "a later long call passed one that waited in the same contract's queue",
    "the queue kept its order",
)
