"""`audit` repeats the move to rules 3 for each old block in which a computation starts, and keeps each.

Under 0.2.0 a stranger pays dust to 400,000 addresses that share six bytes, for under 3 coins, and starts a
computation in each of 100 blocks. The chain is upgraded. The audit asks each of those old states about a
contract, which since F116 reads every account and builds the tree of namesakes. It holds each state, and so
each tree, until the computation ends. --control pays as many addresses that share nothing.
"""

import resource
import subprocess
import time

from harness.case import CONTROL, say, second_release, spawn, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, deploy, le

DUST, STARTS, STATED_MB, GIVE_UP_MB = 400_000, 100, 1024, 6000
HASH = "(call $hash (i32.const 0) (i32.const 32) (i32.const 64))"
CODE = module(f"""(memory 1) (data (i32.const 200) "\\01")
  (func (export "dust") (local $left i32)
    (drop (call $input (i32.const 28) (i32.const 4))) (local.set $left (i32.const 250))
    (loop $again
      {HASH * CONTROL} (call $transfer (i32.const {64 * CONTROL}) (i32.const 200))
      (i32.store (i32.const 28) (i32.add (i32.load (i32.const 28)) (i32.const 1)))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(block_time="200ms", binary=second_release())
stranger = Account(net, 200 * COIN)
duster, spin = stranger.deploy(CODE), module(SPIN)
dusted = stranger.send(*(call(duster, "dust", le(it, 4), value=250) for it in range(0, DUST, 250)))
assert net.ended(dusted[-1])["status"] == "succeeded"
deployments = [stranger.sign(deploy(spin)) for _ in range(STARTS)]
net.ended(stranger.post(deployments)[-1])
for _, it in deployments:
    stranger.send(call(stranger.contract(it["nonce"]), "main", units=COIN))
    net.reach(net.height() + 1)
net.upgrade()
began, peak = time.time(), 0
audit = spawn(*net.command("audit", "--genesis", net.dir / "genesis.json"), stdout=subprocess.DEVNULL)
while audit.poll() is None and peak < GIVE_UP_MB and time.time() < began + 120:
    with open(f"/proc/{audit.pid}/statm") as sizes:
        peak = max(peak, int(sizes.read().split()[1]) * resource.getpagesize() >> 20)
    time.sleep(0.1)
ending = "had not ended" if audit.poll() is None else f"ended with status {audit.poll()}"
say(f"the audit of {net.height()} blocks {ending} after {time.time() - began:.0f} s")
verdict(peak > STATED_MB, f"the audit took {peak} MB")
