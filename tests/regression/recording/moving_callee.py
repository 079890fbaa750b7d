"""A chain of 0.5.0 moves to rules 6 while a callee's migration locks it, and a call waits for that.

Afterwards an upgrade fails, since the callee's authority has changed since it was signed.
"""

from harness.addresses import decode
from harness.case import fifth_release, verdict, wait_for
from harness.changing import Changing
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.signing import COIN, Account, call, cancel

net = Changing(1, binary=fifth_release())
owner, bidder = (Account(net, 2000 * COIN) for _ in range(2))
OLD = module(f"""(memory 1) {SPIN}
  (func (export "bid") (call $context (i32.const 0)) (call $output (i32.const 0) (i32.const 152)))""")
OLD += CALLABLE
NEW = OLD + section("version", b"2")
(auction,) = deploy_all(owner, [OLD], upgradable=True)
router = owner.deploy(
    module(f"""(memory 1) (data (i32.const 0) {addresses([auction])} "bid") (func (export "bid")
  (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0) (i32.const 0)
    (i32.const 128) (i32.const 256) (i32.const 152)))
  (call $output (i32.const 256) (i32.const 152)))""")
)

id, migration = owner.sign(upgrade(auction, OLD, NEW, "main", 10**8))
owner.post([(id, migration)])
wait_for(lambda: net.status(id) == "running")
bids = bidder.send(call(router, "bid"), call(auction, "bid"))
wait_for(lambda: net.status(bids[0]) == "waiting")
net.upgrade()
assert net.change("--rules", "6", "--despite-upgrades") and net.reach(net.height() + 3)
bids += bidder.send(call(router, "bid"))
wait_for(lambda: net.status(bids[-1]) == "waiting")
owner.do(cancel(migration["nonce"]))
assert [net.ended(it)["status"] for it in bids] == ["succeeded"] * 3
assert owner.do(upgrade(auction, OLD, NEW, "main", 10**8))["status"] == "failed"
late = owner.sign(upgrade(auction, OLD, NEW, "nop"))
for giver, taker in (owner, bidder), (bidder, owner):
    fields = {"type": "set_authority", "contract": auction, "authority": taker.address}
    assert (
        giver.do((b"\x08" + decode(auction) + b"\1" + decode(taker.address), fields))["status"] == "succeeded"
    )
assert net.ended(owner.post([late])[0])["failure"]["code"] == "overtaken"
assert owner.do(upgrade(auction, OLD, NEW, "nop"))["status"] == "succeeded"
verdict(False, "the move is recorded")
