"""A call that began to wait for a callee under rules 4 is passed under rules 5, and is not told so.

A bid waits for a token's upgrade while the chain moves to rules 5. A settlement then passes it. The bid runs
afterwards with its old time, so the auction takes it for one that came before the settlement.
--control moves the chain before the bid.
"""

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.operating import change
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"], binary=fourth_release())
net.upgrade()
issuer, user = Account(net, 200 * COIN), Account(net, 10 * COIN)
TOKEN = module(SPIN) + CALLABLE
(token,) = deploy_all(issuer, [TOKEN], upgradable=True)
AUCTION = module(f"""(memory 1) (data (i32.const 0) {addresses([token])} "nop")
  (func $held (export "settle") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0))) (call $held))""")
auction = user.deploy(AUCTION)
migration = issuer.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
issuer.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
if CONTROL:
    change(net, [0], "--rules", 5, "--despite-upgrades")
(bid,) = user.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
if not CONTROL:
    change(net, [0], "--rules", 5, "--despite-upgrades")
settled = user.do(call(auction, "settle"))
assert net.status(bid) == "waiting"
issuer.do(cancel(migration[1]["nonce"]))
first, second = (int.from_bytes(bytes.fromhex(it["output"]), "little") for it in (settled, net.ended(bid)))
say(f"the bid is told a time {second - first:+} ms from that of the settlement which passed it")
verdict(second < first, "a call that was passed counts as the earlier one", "the bid took the later time")
