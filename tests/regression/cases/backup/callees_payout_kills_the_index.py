"""On a chain with large steps, one call of a contract ends every archive's index for good.

The chain has `step_units = 10000`, so a first run may use 80,000 units. A callee pays 12,000 accounts with a
memo. The index puts all that a callee paid into one row, now with a copy of the memo for each payment. That
passes the 1 MiB that a value may have. The archive deletes its index, and fails at the same block each time
that it makes it again. Release 0.4.0 takes this call, and fails from about 20,600 payments, which need steps
twice as large. With --control the callee pays 11,000.
"""

from harness.case import CONTROL, say, until, verdict
from harness.contracts import CALLABLE, addresses
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, transfer

PAYEES = 11_000 if CONTROL else 12_000
PAYER = module(rf"""(memory 1) (data (i32.const 32) "\01") (data (i32.const 200) "Memo\20\00\00\00{"m" * 32}")
  (func (export "pay") (local $left i32) (local.set $left (i32.const {PAYEES}))
    (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 36))
    (loop $next (i32.store (i32.const 0) (local.get $left)) (call $transfer (i32.const 0) (i32.const 32))
      (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")
TERMS = ["block_units=1000000", "step_units=10000", "max_live=20"]
net = Net(block_time="2s", sets=TERMS, settings=["chain.archive=true"])
stranger = Account(net, COIN)
payer = stranger.deploy(PAYER + CALLABLE)
CALLER = module(f"""(memory 1) (data (i32.const 0) {addresses([payer])} "pay")
  (func (export "pay") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3)
    (i32.const 0) (i32.const 0) (i32.const 64) (i32.const 0) (i32.const 0))))""")
stranger.do(transfer(payer, PAYEES))
paid = stranger.do(call(stranger.deploy(CALLER), "pay", units=80_000))
assert paid["status"] == "succeeded", paid

history = f"{net.api(0)}/v1/accounts/{net.address()}/history"
answers = until(lambda: http(history)[0] == 200, 10)
say(f"after a fee of {paid['fee']}, a bystander's history gives", str(http(history))[:150], net.log(0, 2))
verdict(not answers, "the archive has lost its index, and cannot make it again", "the archive answers")
