"""A timely bid through one owner's contracts is late because the chain moves to rules 5 while it waits.

The bid goes through a router to an auction, which calls a token that is in an upgrade. Either set of rules
alone tells the auction the bid's own time. But a call that waited under rules 4 counts as having stepped
aside, so the auction is told the present, though nothing has passed it. With --control the chain moves
before the bid, and with --stay it never moves.
"""

import sys

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.changing import Changing
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, call, cancel

net = Changing(1, binary=fourth_release())
net.upgrade()
owner, bidder = (Account(net, 2000 * COIN) for _ in range(2))


def caller_of(callee: str, output_at: int) -> bytes:
    """Its `bid` gives the callee's output from 512, or its own time from 400."""
    return module(f"""(memory 1) (data (i32.const 0) {addresses([callee])} "bid")
      (func (export "bid") (call $context (i32.const 256))
        (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0)
          (i32.const 0) (i32.const 128) (i32.const 512) (i32.const 8)))
        (call $output (i32.const {output_at}) (i32.const 8)))""")


TOKEN = module(f'{SPIN} (func (export "bid"))') + CALLABLE
(token,) = deploy_all(owner, [TOKEN], upgradable=True)
auction = owner.deploy(caller_of(token, 400) + CALLABLE)
router = owner.deploy(caller_of(auction, 512))

assert not CONTROL or net.change("--rules", "5")
migration = owner.sign(upgrade(token, TOKEN, TOKEN, "main", 10**8))
owner.post([migration])
wait_for(lambda: net.status(migration[0]) == "running")
(bid,) = bidder.send(call(router, "bid"))
wait_for(lambda: net.status(bid) == "waiting")
assert net.reach(net.height() + 3)
deadline = net.block(net.height())[1]["time"]
assert CONTROL or "--stay" in sys.argv or net.change("--rules", "5", "--despite-upgrades")
assert net.reach(net.height() + 3)
owner.do(cancel(migration[1]["nonce"]))
told = int.from_bytes(bytes.fromhex(net.ended(bid)["output"]), "little")
say(f"the auction is told {told - deadline:+} ms from the deadline")
verdict(told > deadline, "the move made a timely bid late", "the bid kept its time")
