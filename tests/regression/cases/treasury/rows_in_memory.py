"""A contract that holds its rows in memory dies at 2 MiB.

It grows its memory to hold an address and two amounts for each of 400,000 members. With --control there are
4,000.
"""

from harness.case import CONTROL, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account

pages = (4_000 if CONTROL else 400_000) * 64 // 65_536 + 1
net = Net()
owner = Account(net, 100 * COIN)
contract = owner.deploy(
    module(f"""(memory 1) (func (export "hold")
  (drop (memory.grow (i32.const {pages})))
  (i32.store (i32.const {pages * 65_536}) (i32.const 1)))""")
)
done = net.attempt("contract", "call", contract, "hold")
verdict(done.returncode != 0, f"the call failed: {done.stderr}", "the rows fit")
