"""Many calls that wait for one callee run at far less than one a block, and stop any contract behind them.

3,000 relayed calls wait for a token while its board's call sleeps. That is cancelled, so they need only
their turns. The token has no line, so each runs only when its sleep is looked at. But all of them are
looked at in every block, as far as effort lasts, and the one that is next has to queue among the rest. The
time to drain them grows with the square of their number. An exchange that calls the token sleeps meanwhile,
with all its customers. With --control one direct call gives the token a line, whose turns run the waiters.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, deploy_all, upgrade
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le, sized

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, customer, stranger = (Account(net, 2000 * COIN) for _ in range(3))
CALLER = module("""(memory 1) (data (i32.const 32) "nopo") (func (export "nop"))
  (func (export "work") (local $n i32)
    (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 100000)))))
  (func (export "seat") (call $storage_set (i32.const 35) (i32.const 1)
    (i32.const 64) (call $input (i32.const 64) (i32.const 64))))
  (func (export "use") (drop (call $input (i32.const 0) (i32.const 32)))
    (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
      (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0))))""")
exchange, relay = owner.deploy(CALLER), owner.deploy(CALLER)
STUCK = module(SPIN) + CALLABLE
(stuck,) = deploy_all(stranger, [STUCK], upgradable=True)
token = stranger.deploy(CALLER + CALLABLE + section("marrowgate.board", b"\0\0\0\1" + sized(b"o")))
stranger.do(call(token, "seat", le(1, 4) + decode(stranger.address) + b"\1"))
(lock,) = stranger.send(upgrade(stuck, STUCK, STUCK, "main", 10**8))
wait_for(lambda: net.status(lock) == "running")


first_of_board = stranger.sign(call(token, "use", decode(stuck)))
stranger.post([first_of_board])
wait_for(lambda: net.status(first_of_board[0]) == "waiting")
crowd = [id for _ in range(6) for id in stranger.send(*[call(relay, "use", decode(token))] * 500)]
wait_for(lambda: all(net.status(it) in ("waiting", "succeeded") for it in crowd), 120)
assert net.reach(net.height() + 20)
freed = stranger.do(cancel(first_of_board[1]["nonce"]))["ended_height"]
(naming,) = stranger.send(call(exchange, "use", decode(token)))
wait_for(lambda: net.status(naming) in ("waiting", "succeeded"))
(honest,) = customer.send(call(exchange, "nop"))
if CONTROL:
    customer.send(call(token, "nop"))
wait_for(lambda: net.status(honest) == "succeeded" or net.height() > freed + 300, 200)
blocks, is_stopped = net.height() - freed, net.status(honest) != "succeeded"
done = sum(net.status(it) == "succeeded" for it in crowd)
say(f"after {blocks} blocks, {done} of {len(crowd)} calls have run")
verdict(is_stopped, "the exchange's customer still waits behind a crawl of waiters", "the exchange went on")
