"""Any user can make `audit` fail a good chain for ever: check P6 runs a call again on the state after its
first block.

A long call asks `is_contract` of an address at which a later transaction of the same block deploys a
contract. The ledger rightly answers 0, "when this call started". The audit runs the call again on the state
at the end of that block, gets 1, and reports that it "ends otherwise in one piece". `is_undisturbed` looks at
balances and storage, but not at deployments.

--control deploys the contract a few blocks later, while the call still runs.
"""

import time

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.operators import Operators
from harness.signing import COIN, Account, call, deploy

# `check` reads an address, loops a million times, and returns `is_contract` of the address.
MODULE = module("""(memory (export "memory") 1) (func (export "check") (local $i i32)
  (drop (call $input (i32.const 0) (i32.const 32)))
  (local.set $i (i32.const 1000000))
  (loop (br_if 0 (local.tee $i (i32.sub (local.get $i) (i32.const 1)))))
  (i32.store (i32.const 32) (call $is_contract (i32.const 0)))
  (call $output (i32.const 32) (i32.const 4)))""")
net = Operators(1, block_time="500ms", sets=["block_units=1500", "max_live=10"])
sender = Account(net, 10 * COIN)
check = call(sender.deploy(MODULE), "check", decode(sender.contract(2)), 100_000)
ids = sender.send(check) if CONTROL else sender.send(check, deploy(MODULE))
if CONTROL:
    time.sleep(1.2)
    ids += sender.send(deploy(MODULE))
first, second = map(net.ended, ids)
say(f"the call {first['status']} with {first.get('output')}, and began in block {first['started_height']}")
assert CONTROL or first["started_height"] == second["ended_height"], "one block must hold both"
done = net.run("audit", "--genesis", net.genesis)
verdict(
    done.returncode != 0 and "P6" in done.stdout,
    "the audit reports a violation in a chain that followed the rules",
    "the audit passes",
)
