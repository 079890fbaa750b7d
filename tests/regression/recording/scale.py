"""Four producers at scale, whose blocks run out of effort for steps, lines, new calls and folding.

So its leaders plan extensions and name their transactions early. Slots of 200 ms follow those of 1.5 s, since
most shares of a block reach their floor there.
"""

from harness.case import verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.operating import change
from harness.signing import COIN, Account, call, cancel, transfer

net = Net(4, 0, "1500ms", sets=["ordinary_units=6000000", "block_units=300000"])
ann, bob = (Account(net, 100_000 * COIN) for _ in range(2))
CODE = module(f"""(memory 1) {SPIN}
  (func $count (param $n i32)
    (loop $next (br_if $next (local.tee $n (i32.sub (local.get $n) (i32.const 1))))))
  (func (export "dear") (call $count (i32.const 150000)))
  (func (export "long") (call $count (i32.const 60000000)))
  (func (export "pay") (local $n i32) (i32.store (i32.const 64) (i32.const 1)) (loop $next
    (call $hash (i32.const 0) (i32.const 32) (i32.const 0)) (call $transfer (i32.const 0) (i32.const 64))
    (br_if $next (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 120000)))))""")
locked, busy, payer = (ann.deploy(CODE) for _ in range(3))


def end(ids: list[str]) -> None:
    assert all(net.ended(it)["status"] == "succeeded" for it in ids)


def work(calls: int) -> None:
    end(ann.send(call(busy, "long", units=10**7)))
    id, endless = ann.sign(call(locked, "main", units=10**9))
    ann.post([(id, endless)])
    wait_for(lambda: net.status(id) == "running")
    line = bob.send(*[call(locked, "dear")] * calls)
    wait_for(lambda: net.status(line[-1]) == "waiting")
    end(line + ann.send(cancel(endless["nonce"])))
    end(bob.send(*[call(busy, "dear")] * calls, *[call(payer, "nop", units=100)] * calls))
    end(ann.send(call(payer, "pay", units=10**7, value=COIN), *[transfer(bob.address, 1)] * 20))
    assert net.reach(net.height() + 6)


work(400)
change(net, range(4), "--set", "block_time_ms=200")
work(100)
verdict(False, "the busy blocks are recorded")
