"""An officer's top-up overtakes the call that it raises, and fails. The call then runs out of units.

Both go in one list to one node, the call first, while the reserved contract is locked. Both are of the class
Reserved, but the outbox now gives the call the lane of its locked contract and the top-up another, and sends
the smaller first (replica/src/pool/queue.rs). --control runs release 96606b1, which keeps order.
"""

from harness.addresses import decode
from harness.case import BINARY, CONTROL, say, second_release, verdict, wait_for
from harness.modules import module, section
from harness.operators import Operators
from harness.signing import COIN, Account, call, cancel, le, sized, top_up

MODULE = module("""(memory 1) (data (i32.const 100) "b")
  (func (export "name") (call $storage_set (i32.const 100) (i32.const 1)
    (i32.const 0) (call $input (i32.const 0) (i32.const 100))))
  (func (export "spin") (loop br 0))
  (func (export "work") (local $i i32) (local.set $i (i32.const 8000000))
    (loop (br_if 0 (local.tee $i (i32.sub (local.get $i) (i32.const 1))))))""")
MODULE += section("marrowgate.board", b"\0\0\0\1" + sized(b"b"))
net = Operators(1, block_time="500ms", binary=second_release() if CONTROL else BINARY)
officer = Account(net, 100 * COIN)
contract = officer.deploy(MODULE)
officer.do(call(contract, "name", le(1, 4) + decode(officer.address) + b"\1"))
net.json("transfer", net.get("/v1/genesis")["genesis"]["fee_account"], 1)
net.json("contract", "reserve", contract, key=net.dir / "steward.json")
(lock,) = officer.post([officer.sign(call(contract, "spin", units=10**7), 10)])
wait_for(lambda: net.status(lock) == "running")
work, more = officer.post(
    [officer.sign(call(contract, "work", units=50_000), 11), officer.sign(top_up(11, 500_000, 0), 12)]
)
raised = net.ended(more)
officer.post([officer.sign(cancel(10), 13)])
done = net.ended(work)
say("the top-up:", raised["status"], raised.get("failure"), "The call:", done["status"], done["units"])
verdict(raised["status"] == "failed", "the top-up ran before its call", "the top-up followed its call")
