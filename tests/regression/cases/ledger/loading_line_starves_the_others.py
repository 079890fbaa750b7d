"""A line of calls that load large callees takes every turn, so no other contract's waiting call runs.

A line's turn is made longer by twice the loading in it. Each call of a stranger's asks 22 modules of 256 KiB
for a view, which is more code than a block holds on to. So nearly all its effort is loading, and its turn
never ends. The oldest line has the first turn of each helping, so the orders by share and by tip get none.
A tiny call with a tip, to another contract, then waits until the whole flood has run.
Default genesis. --control floods with calls that use the same units in a loop.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import addresses, deploy_all
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="2s")
stranger, user = Account(net, 20 * COIN), Account(net, 100 * COIN)
large = [module('(func (export "v"))') + section("pad", bytes([it]) * 262_000) for it in range(11)]
callees = deploy_all(stranger, large)
ASKER = module(f"""(memory 1) (data (i32.const 0) {addresses(callees * 3)}) (data (i32.const 2048) "v")
  (func (export "spin") (loop br 0))
  (func (export "ask") (local $at i32) (loop $next
    (drop (call $view (local.get $at) (i32.const 2048) (i32.const 1)
      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    (br_if $next
      (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 32))) (i32.const {22 * 32})))))""")
asker, own = stranger.deploy(ASKER), user.deploy(module(SPIN))

# The user's contract is locked for a moment, so that their call waits with or without the trigger.
lock = user.sign(call(own, "main", units=10**7))
user.post([lock])
flood = stranger.send(*[call(asker, "spin" if CONTROL else "ask", units=1600)] * 2_000)
wait_for(lambda: net.status(flood[-1]) != "pending" and net.status(lock[0]) == "running")
(tiny,) = user.send(call(own, "nop", units=10, tip=1000))
wait_for(lambda: net.status(tiny) == "waiting")
unlocked = user.do(cancel(lock[1]["nonce"]))["ended_height"]
done = net.ended(tiny, 40)
waited = (done.get("ended_height") or net.height()) - unlocked
say(f"{waited} blocks after its contract was unlocked, a call of 10 units with a tip is {done['status']}")
left = sum(net.status(it) == "waiting" for it in flood)
say(f"{left} of the flood's 2,000 calls still wait. Each pays {net.ended(flood[0])['fee']} base units")
verdict(waited > 5, "a cheap call with a tip is stuck behind another contract's flood", "it passed the flood")
