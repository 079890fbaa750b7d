"""Computations that touch every page in each step make a node write tens of MB a block, for almost nothing.

No fee counts the pages that a step freezes, and effort cuts no guaranteed step. Here 25 computations step in
every block, as 500 do at the default genesis. With --control each touches one page.
"""

from pathlib import Path

from harness.case import CONTROL, capture, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

CODE = module(f"""(memory 32) (func (export "churn") (local $i i32) (local $page i32)
  (drop (call $input (i32.const 4000) (i32.const 4)))
  (loop $again
    (local.set $page
      (i32.mul (i32.rem_u (local.get $i) (i32.const {1 if CONTROL else 511})) (i32.const 4096)))
    (memory.fill (local.get $page) (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 400))
    (i32.store (local.get $page) (local.get $i))
    (i32.store offset=4 (local.get $page) (i32.load (i32.const 4000)))
    (br $again)))""")
net = Net(block_time="500ms", sets=["max_live=25", "step_gap_blocks=1"])
stranger = Account(net, 100 * COIN)
stranger.send(*[call(stranger.deploy(CODE), "churn", le(it, 4), 10**6) for it in range(25)])
wait_for(lambda: len(net.get("/v1/computations")["computations"]) == 25)


def written() -> int:
    return int(capture(r"wchar: (\d+)", Path(f"/proc/{net.nodes[0].pid}/io").read_text()))


before, first = written(), net.height()
assert net.reach(first + 30)
each = (written() - before) / (net.height() - first) / 1e6
verdict(each > 5, f"the node writes {each:.1f} MB a block")
