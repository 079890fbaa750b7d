"""A few cheap calls make every later audit of a sound chain fail.

A locked contract's board goes first, and is kept in a callable contract. In one block a stranger joins that
board through a relay, calls the locked contract, and leaves through the relay. The ledger rightly lets their
call pass an earlier one. The audit allows for a board that came and went only if its keeper was called
directly, so it reports that a call ran out of turn. --control calls the keeper directly.
"""

from harness.addresses import decode
from harness.case import CONTROL, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

INPUT = "(i32.const 128) (call $input (i32.const 128) (i32.const 64))"
net = Net()
stranger, user = Account(net, 10 * COIN), Account(net, COIN)
KEEPER = module(f"""(memory 1) (data (i32.const 0) "o")
  (func (export "seat") (call $storage_set (i32.const 0) (i32.const 1) {INPUT}))""")
keeper = stranger.deploy(KEEPER + CALLABLE)
RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([keeper])} "seat")
  (func (export "seat") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 4)
    {INPUT} (i32.const 64) (i32.const 0) (i32.const 0))))""")
relay = keeper if CONTROL else stranger.deploy(RELAY)
locked = stranger.deploy(module(SPIN) + section("marrowgate.board", b"\1\0\0\1" + sized(b"o")), [keeper])

ids = stranger.post(
    [
        stranger.sign(call(locked, "main", units=30_000)),
        user.sign(call(locked, "nop")),
        stranger.sign(call(relay, "seat", le(1, 4) + decode(stranger.address) + b"\1")),
        stranger.sign(call(locked, "nop")),
        stranger.sign(call(relay, "seat", le(0, 4) + b"\1")),
    ]
)
wait_for(lambda: all(net.status(it) == "succeeded" for it in ids[1:]))
audit = net.run("audit", "--genesis", net.dir / "genesis.json")
verdict(audit.returncode, "the audit calls a sound chain faulty", "the audit passes")
