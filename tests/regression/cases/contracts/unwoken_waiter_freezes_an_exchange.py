"""A stranger stops an exchange for as long as they like, by a wait that counts as moving and does not move.

The exchange calls whichever token a call names. The stranger's token has a board that goes first, whose
call sleeps for an endless upgrade. A relayed call has long waited behind that, so it is looked at only
after an eighth of its age. The stranger names the token to the exchange, and replaces the board's call with
a later one. Now only the old waiter is earlier, so the exchange's line sleeps. But nothing wakes that
waiter while the board has a call. A waiter of eight days stops the exchange for one. With --control the
board's call is not replaced.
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


def waiting(contract: str, callee: str) -> tuple[str, int]:
    id, fields = signed = stranger.sign(call(contract, "use", decode(callee)))
    stranger.post([signed])
    wait_for(lambda: net.status(id) in ("waiting", "succeeded"))
    return id, fields["nonce"]


first_of_board = waiting(token, stuck)[1]
before = net.height()
waiter = waiting(relay, token)[0]
assert net.reach(net.height() + 3)
held = next(h for h in range(before, before + 200) if waiter in str(net.get(f"/v1/blocks/{h}/outcomes")))
looked = held
while looked < held + 600:
    looked += 1 + (looked - held) // 8
assert net.reach(looked, seconds=300)

# A short crowd keeps the stranger's call in the exchange's line until the board has sent a later one.
crowd = stranger.send(*[call(exchange, "work")] * 300)
wait_for(lambda: net.status(crowd[-1]) == "waiting")
waiting(exchange, token)
(honest,) = customer.send(call(exchange, "nop"))
if not CONTROL:
    waiting(token, stuck)
    stranger.do(cancel(first_of_board))
assert net.status(crowd[-1]) == "waiting", "the crowd must last until here"
idle = net.ended(honest)["ended_height"] - net.ended(crowd[-1])["ended_height"]
say(f"the waiter was {looked - held} blocks old. After the crowd, the customer waited {idle} more blocks")
verdict(idle > 20, "a stranger's token stopped the exchange's line", "the exchange went on")
