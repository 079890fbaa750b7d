"""A call that stepped aside under rules 4 takes its callee's time back under rules 5.

A relayed bid waits behind its relay's own lock. After the deadline the auction takes a direct call, and is
then upgraded. The bid steps aside into its line, and the chain moves to rules 5, which gives that line no
clock. So the auction is told the bid's first time. With --control the chain moves before the bid steps aside.
"""

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, Action, call, cancel

net = Changing(1, binary=fourth_release())
net.upgrade()
owner, stranger = (Account(net, 2000 * COIN) for _ in range(2))
BID = '(func (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))'
AUCTION = module(f"(memory 1) {SPIN} {BID}") + CALLABLE
(auction,) = deploy_all(owner, [AUCTION], upgradable=True)
RELAY = module(f"""(memory 1) {SPIN} (data (i32.const 0) {addresses([auction])} "bid")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
    (call $output (i32.const 256) (i32.const 8)))""")
relay = stranger.deploy(RELAY)


def lock(sender: Account, action: Action) -> Action:
    """Begins an endless call, and gives its cancel."""
    signed = sender.sign(action)
    sender.post([signed])
    wait_for(lambda: net.status(signed[0]) == "running")
    return cancel(signed[1]["nonce"])


free_relay = lock(stranger, call(relay, "main", units=10**8))
(bid,) = stranger.send(call(relay, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 10)
direct = owner.do(call(auction, "bid"))
free_auction = lock(owner, upgrade(auction, AUCTION, AUCTION, "main", 10**8))
assert not CONTROL or net.change("--rules", "5")
stranger.do(free_relay)
assert net.reach(net.height() + 2)
assert CONTROL or net.change("--rules", "5", "--despite-upgrades")
owner.do(free_auction)
first, second = (int.from_bytes(bytes.fromhex(it["output"]), "little") for it in (direct, net.ended(bid)))
say(f"from one call to the next, the auction's time moves by {second - first:+} ms")
verdict(second < first, "the auction's time went back under rules 5", "its time goes on")
