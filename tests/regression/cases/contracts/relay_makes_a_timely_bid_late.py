"""A bid that keeps its place during a trusted token's upgrade is passed by any relayed call, and made late.

A callable auction and its token have one deployer. A bid comes in time, and waits for the token's upgrade.
After the deadline a stranger calls a method of the auction that does nothing, through a contract of their
own. It passes the sleeping line, and the bid is told that it was held only then. --control calls directly.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

net = Net(block_time="100ms", sets=["block_units=3000", "max_live=10"])
owner, bidder, stranger = (Account(net, 200 * COIN) for _ in range(3))
TOKEN = module(SPIN) + CALLABLE
(token,) = deploy_all(owner, [TOKEN], upgradable=True)


def caller_of(callee: str) -> bytes:
    """Its `bid` calls the callee's `nop`, and returns the time at which it was held."""
    return module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "nop") (func (export "nop"))
      (func (export "bid") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
        (i32.const 0) (i32.const 128) (i32.const 0) (i32.const 0)))
        (call $context (i32.const 256)) (call $output (i32.const 400) (i32.const 8)))""")


auction = owner.deploy(caller_of(token) + CALLABLE)
relay = stranger.deploy(caller_of(auction))
migration = owner.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
(bid,) = bidder.send(call(auction, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
deadline = time.time() + 1
time.sleep(4)
(late,) = stranger.send(call(auction, "nop") if CONTROL else call(relay, "bid"))
wait_for(lambda: net.status(late) in ("waiting", "succeeded"))
owner.do(cancel(migration[1]["nonce"]))
held = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little") / 1000
say(f"the auction is told that the bid was held {held - deadline:+.1f} s from the deadline")
verdict(held > deadline, "a stranger's call made a timely bid late", "the bid kept its time")
