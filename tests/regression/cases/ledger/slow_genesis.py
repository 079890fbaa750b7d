"""A genesis that is accepted lets plain calls make every block many times slower than its slot.

docs/internals/ledger.md: "no parameter makes a block slower than its slot". But neither a first run (8 x
step_units) nor a guaranteed step is ever cut short, and step_units may be 1,000,000. Here ten calls that only
count take 5 billion fuel in each block of 2 s, and the start of each takes 4 billion. --control has the same
block_units and the default step_units.
"""

import itertools
import time

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

sets = [
    "block_units=100000000",
    "max_live=100",
    "step_gap_blocks=1",
    f"step_units={250 if CONTROL else 1_000_000}",
]
tried = Net(start=False).attempt(
    "devnet", "--dir", WORK / "tried", "--hosts=127.0.0.1", "--producers=1", *(f"--set={it}" for it in sets)
)
if tried.returncode != 0 and "lower `step_units`" in tried.stderr:
    verdict(False, "the genesis was refused")
net = Net(3, block_time="2s", sets=sets)
owner = Account(net)
code = module("""(memory 1) (func (export "count") (local $i i32)
  (loop $again (i32.store (i32.const 4093)
    (local.tee $i (i32.add (local.get $i) (i32.const 1)))) (br $again)))""")
contracts = [owner.deploy(code) for _ in range(10)]
first = net.height()
owner.send(*[call(it, "count", units=10**10) for it in contracts])
time.sleep(40 if CONTROL else 100)
times = [int(net.get(f"/v1/blocks/{height}")["time"]) for height in range(first, net.height() + 1)] + [
    time.time() * 1000
]
gaps = [round((b - a) / 1000) for a, b in itertools.pairwise(times)]
say("seconds between final blocks:", gaps, net.states(), net.log(0, 3))
verdict(
    sum(gap >= 6 for gap in gaps) >= 3 or max(gaps) >= 20,
    f"blocks of a 2 s slot took up to {max(gaps)} s",
    f"the longest gap was {max(gaps)} s",
)
