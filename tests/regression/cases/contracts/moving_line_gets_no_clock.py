"""A line that is running at the move to rules 5 gets no clock, so its contract's time goes back afterwards.

Under rules 4 an old relayed bid steps aside into an auction's line, behind a crowd and a direct call. The
upgrade ends, and the chain moves while the crowd runs. Under rules 5 the direct call is then told its time,
and the bid after it an earlier one. With --control the chain moves before the upgrade ends.
"""

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, Action, call, cancel

net = Changing(1, binary=fourth_release())
net.upgrade()
owner, stranger = (Account(net, 20_000 * COIN) for _ in range(2))
BID = '(func (export "bid") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))'
WORK = """(func (export "work") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))"""
AUCTION = module(f"(memory 1) {SPIN} {BID} {WORK}") + CALLABLE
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
free_auction = lock(owner, upgrade(auction, AUCTION, AUCTION, "main", 10**8))
for _ in range(4):
    crowd = stranger.send(*[call(auction, "work")] * 1000)
    wait_for(lambda: net.status(crowd[-1]) == "waiting")  # noqa: B023
(direct,) = owner.send(call(auction, "bid"))
wait_for(lambda: net.status(direct) == "waiting")
stranger.do(free_relay)
assert net.reach(net.height() + 2)
assert not CONTROL or net.change("--rules", "5")
owner.do(free_auction)
assert CONTROL or net.change("--rules", "5", "--despite-upgrades")
assert net.status(direct) == "waiting", "the direct call must run under rules 5"
first, second = (int.from_bytes(bytes.fromhex(net.ended(it)["output"]), "little") for it in (direct, bid))
assert net.ended(direct)["ended_height"] <= net.ended(bid)["ended_height"]
say(f"from one call to the next, the auction's time moves by {second - first:+} ms")
verdict(second < first, "the auction's time went back between two calls under rules 5", "its time goes on")
