"""A call that has met nine upgrades never rejoins its contract's line, so later long calls starve it.

A call needs two strangers' contracts, which are upgraded by turns, and gets a line to itself. Then those
are over, but its own contract is busy with later long calls. It is looked at now and then, finds another lock
each time, and sleeps again. --control has it meet only three upgrades, so that it joins its contract's line.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, Signed, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
stranger, user = Account(net, 1000 * COIN), Account(net, 10 * COIN)
TOKEN = module(SPIN) + CALLABLE
tokens = deploy_all(stranger, [TOKEN] * 2, upgradable=True)
CALL = """(drop (call $call (i32.const {}) (i32.const 64) (i32.const 3) (i32.const 0) (i32.const 0)
  (i32.const 128) (i32.const 0) (i32.const 0)))"""
MARKET = module(f"""(memory 1) (data (i32.const 0) {addresses(tokens)} "nop") {SPIN}
  (func (export "swap") {CALL.format(0)} {CALL.format(32)})""")
market = user.deploy(MARKET)


def take_over(action: Action, last: Signed | None) -> Signed:
    """Sends a long call, and ends the last one once a block holds that."""
    signed = stranger.sign(action)
    stranger.post([signed])
    wait_for(lambda: net.status(signed[0]) in ("waiting", "running"))
    if last:
        stranger.do(cancel(last[1]["nonce"]))
    wait_for(lambda: net.status(signed[0]) == "running")
    assert net.reach(net.height() + 2)
    return signed


lock = take_over(upgrade(tokens[0], TOKEN, TOKEN, "main", 10**8), None)
(swap,) = user.send(call(market, "swap"))
wait_for(lambda: net.status(swap) == "waiting")
for turn in range(1, 3 if CONTROL else 9):
    lock = take_over(upgrade(tokens[turn % 2], TOKEN, TOKEN, "main", 10**8), lock)
passed, began = 0, net.height()
while passed < 20 and net.status(swap) == "waiting":
    lock, passed = take_over(call(market, "main", units=10**8), lock), passed + 1
say(f"{net.height() - began} blocks and {passed} later calls after the upgrades, it is {net.status(swap)}")
verdict(net.status(swap) == "waiting", "later calls keep a short call waiting", "it had its turn")
