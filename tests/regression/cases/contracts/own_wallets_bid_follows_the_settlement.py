"""An auction is told a timely bid after a direct call from after its deadline, such as its settlement.

A bid through the owner's wallet waits behind a long call there. After the deadline the auction is settled by
a direct call. When the wallet is free, the auction trusts it, and is told the bid's own time. With --control
the wallet is a stranger's.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, stranger = (Account(net, 2000 * COIN) for _ in range(2))
TIME = '(func (export "time") (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))'
auction = owner.deploy(module(f"(memory 1) {TIME}") + CALLABLE)
WALLET = module(f"""(memory 1) {SPIN} (data (i32.const 0) {addresses([auction])} "time")
  (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 4) (i32.const 0)
    (i32.const 0) (i32.const 128) (i32.const 256) (i32.const 8)))
    (call $output (i32.const 256) (i32.const 8)))""")
wallet = (stranger if CONTROL else owner).deploy(WALLET)


def lock(sender: Account, action: Action) -> Action:
    """Begins an endless call, and gives its cancel."""
    signed = sender.sign(action)
    sender.post([signed])
    wait_for(lambda: net.status(signed[0]) == "running")
    return cancel(signed[1]["nonce"])


def wait(action: Action) -> str:
    (id,) = stranger.send(action)
    wait_for(lambda: net.status(id) == "waiting")
    return id


free_wallet = lock(stranger, call(wallet, "main", units=10**8))
bid = wait(call(wallet, "bid"))
assert net.reach(net.height() + 10)
settlement = owner.do(call(auction, "time"))
stranger.do(free_wallet)
first, second = (int.from_bytes(bytes.fromhex(it["output"]), "little") for it in (settlement, net.ended(bid)))
say(f"from the direct call to the bid after it, the auction's time moves by {second - first:+} ms")
verdict(second < first, "a bid was told a time before that of an earlier direct call", "the time goes on")
