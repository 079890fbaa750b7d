"""Dust that a stranger has paid under 0.2.0 makes the move to rules 3 run out of memory at every start.

The move lists every namesake, takes all out of the accounts' tree and builds their own, in one block and
with no checkpoint: some 500 bytes for each, which cost its maker 6 base units. Here 59 coins make eight
million, and the node may have 3 GB, in which 0.2.0 has been serving them. The home has been converted by
then, so 0.2.0 refuses it. --control pays as many addresses that share nothing.
"""

import re

from harness.case import BINARY, CONTROL, say, second_release, until, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

DUST, ROUND, CAP = 8_000_000, 1_000_000, ("prlimit", f"--data={3 << 30}", "--core=0")
# The control's addresses differ in their first bytes, and ascend like the others.
AT = 0 if CONTROL else 28
CODE = module(f"""(memory 1) (data (i32.const 200) "\\01")
  (func (export "dust") (local $left i32) (local $n i32)
    (drop (call $input (i32.const 100) (i32.const 4)))
    (local.set $n (i32.load (i32.const 100))) (local.set $left (i32.const 250))
    (loop $again
      (i32.store8 (i32.const {AT + 1}) (i32.shr_u (local.get $n) (i32.const 16)))
      (i32.store8 (i32.const {AT + 2}) (i32.shr_u (local.get $n) (i32.const 8)))
      (i32.store8 (i32.const {AT + 3}) (local.get $n))
      (call $transfer (i32.const 0) (i32.const 200))
      (local.set $n (i32.add (local.get $n) (i32.const 1)))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(block_time="500ms", binary=second_release(), start=False)
net.start(0, *CAP)
assert net.ready(0) == "ready"
stranger = Account(net, 100 * COIN)
duster = stranger.deploy(CODE)
for first in range(0, DUST, ROUND):
    calls = (call(duster, "dust", le(it, 4), value=250) for it in range(first, first + ROUND, 250))
    assert net.ended(stranger.send(*calls)[-1])["status"] == "succeeded"
height = net.height()
say(f"0.2.0 holds {net.megabytes()} MB. The dust cost {100 - net.balance(stranger.address) / COIN:.0f} coins")
net.stop()
net.binary = BINARY
for _ in range(3):
    net.start(0, *CAP)
    until(lambda: not net.alive(0) or net.height() > height + 3, 90)
    say("the new release:", net.state(0), *re.findall("memory allocation.*", net.whole_log(0))[:1])
    if net.alive(0):
        verdict(
            net.height() <= height + 3, "the move made no block", f"it moved, and holds {net.megabytes()} MB"
        )
net.binary = second_release()
net.start(0, *CAP)
say("0.2.0 again:", net.ready(0), net.log(0))
verdict(True, "the node ran out of memory in the move, at each of three starts")
