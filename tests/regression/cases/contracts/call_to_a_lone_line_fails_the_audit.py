"""One call to an address with no contract makes every later audit of a sound chain fail.

A stranger has a call of their own meet nine upgrades, so that it gets a line whose address is its id. They
then call that address. That fails at once, since no contract is there, and the audit reports that it ran
before the call in the line. --control calls another empty address.
"""

from harness.addresses import encode, someone
from harness.case import CONTROL, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
stranger = Account(net, 1000 * COIN)
TOKEN = module(SPIN) + CALLABLE
tokens = deploy_all(stranger, [TOKEN] * 2, upgradable=True)
CALL = """(drop (call $call (i32.const {}) (i32.const 64) (i32.const 3) (i32.const 0) (i32.const 0)
  (i32.const 128) (i32.const 0) (i32.const 0)))"""
MARKET = module(f"""(memory 1) (data (i32.const 0) {addresses(tokens)} "nop")
  (func (export "swap") {CALL.format(0)} {CALL.format(32)})""")
market = Account(net, COIN).deploy(MARKET)


def lock(token: str) -> int:
    signed = stranger.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
    stranger.post([signed])
    wait_for(lambda: net.status(signed[0]) == "running")
    return int(signed[1]["nonce"])


nonce = lock(tokens[0])
(swap,) = stranger.send(call(market, "swap"))
wait_for(lambda: net.status(swap) == "waiting")
for turn in range(1, 9):
    last, nonce = nonce, lock(tokens[turn % 2])
    assert net.reach(stranger.do(cancel(last))["ended_height"] + 2)
empty = someone("nobody") if CONTROL else encode(bytes.fromhex(swap))
assert stranger.do(call(empty, "nop"))["status"] == "failed"
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict(audit.returncode, "the audit calls a sound chain faulty", "the audit passes")
