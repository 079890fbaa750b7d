"""`audit` fails a good chain for ever: check P6 forgets a top-up that comes before its call's start.

A call that is parked, topped up and released in one block starts with the raised units. The audit takes the
call's body from the block when it sees the start, and has applied top-ups only to calls that it already held.
So it runs the call again with the first units, runs out, and reports that it "ends otherwise in one piece".

The contract has a board and is reserved, as a treasury is, so its officer's transactions keep their order in
a block. The officer's endless call locks it, and another call waits. In one slot the officer cancels the
endless call, sends a long call with too few units, and tops that up.

--control sends the top-up a block later, while the call runs.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module, section
from harness.operators import Operators
from harness.signing import COIN, Account, call, cancel, le, sized, top_up

MODULE = module("""(memory 1) (data (i32.const 100) "b")
  (func (export "name") (call $storage_set (i32.const 100) (i32.const 1)
    (i32.const 0) (call $input (i32.const 0) (i32.const 100))))
  (func (export "spin") (loop br 0)) (func (export "trap") unreachable)
  (func (export "work") (local $i i32) (local.set $i (i32.const 8000000))
    (loop (br_if 0 (local.tee $i (i32.sub (local.get $i) (i32.const 1))))))""")
MODULE += section("marrowgate.board", b"\0\0\0\1" + sized(b"b"))
net = Operators(1, block_time="500ms")
officer, stranger = Account(net, 100 * COIN), Account(net, COIN)
contract = officer.deploy(MODULE)
officer.do(call(contract, "name", le(1, 4) + decode(officer.address) + b"\1"))
net.json("transfer", net.get("/v1/genesis")["genesis"]["fee_account"], 1)
net.json("contract", "reserve", contract, key=net.dir / "steward.json")
(lock,) = officer.post([officer.sign(call(contract, "spin", units=10**7), 10)])
wait_for(lambda: net.status(lock) == "running")
(other,) = stranger.send(call(contract, "trap"))
wait_for(lambda: net.status(other) == "waiting")
work, more = officer.sign(call(contract, "work", units=50_000), 13), officer.sign(top_up(13, 500_000, 0), 14)
officer.post([officer.sign(cancel(10), 12), work, *([] if CONTROL else [more])])
if CONTROL:
    wait_for(lambda: net.status(work[0]) == "running")
    officer.post([more])
done, raised = net.ended(work[0]), net.ended(more[0])
say(f"the call {done['status']} with {done['units']} units. It began in block {done['started_height']},")
say(f"and its top-up {raised['status']} in block {raised['ended_height']}")
assert CONTROL or done["started_height"] == raised["ended_height"], "one block must hold both"
audit = net.run("audit", "--genesis", net.genesis)
verdict(
    audit.returncode != 0 and "P6" in audit.stdout,
    "the audit reports a violation in a chain that followed the rules",
    "the audit passes",
)
