"""On an idle chain of the fast profile, `contract simulate` divides a call's units by `block_units`.

But effort ends each step far sooner, and a call without a tip gets no extensions, so it takes many times the
blocks that were promised. With --control the chain has the default budget, where the estimate is right.
"""

from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.net import Net

SPIN = """(func (export "spin") (local $n i32) (local.set $n (i32.const %d))
  (loop $again (br_if $again (local.tee $n (i32.sub (local.get $n) (i32.const 1))))))"""
net = Net(sets=[] if CONTROL else ["block_units=1000000"])
(path := net.dir / "spin.wasm").write_bytes(module(SPIN % (20_000_000 if CONTROL else 200_000_000)))
contract = net.json("contract", "deploy", path)["contract"]
promised = int(net.json("contract", "simulate", contract, "spin")["blocks_now"])
call = net.json("contract", "call", contract, "spin")
took = call["ended_height"] - call["started_height"] + 1
say(f"promised {promised} blocks, and took {took}")
verdict(took > 2 * promised + 2, "it took over twice the estimate on an idle chain", "the estimate held")
