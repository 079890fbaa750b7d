"""An archive's memory grows with the payees of one call, without any bound, in the block in which that lands.

Anyone's token mints one base unit for each of 6 million addresses in one long call, for about 75 coins. The
producer stages and lands that in bounded memory. The archive takes over 1 GB more at the landing, about 190
bytes for each payee, and only prepaid units bound their number. The chain has large blocks here only so that
the call ends within a minute. With --control the same payments are made by twelve calls.

Promise: "a block cannot exhaust a node's memory" (ledger.md, "Bytes"), and a landing is one flag whatever it
pays.

Cause: for a ledger whose landings are watched, `Block::end` (crates/ledger/src/engine/calls.rs) has
`list_credits` read the whole layer into one list, and copies that. `Replayer::note_payments`
(crates/index/src/accounts/replay.rs) then writes all its rows before any are saved.
"""

import re
from pathlib import Path

from harness.case import CONTROL, say, until, verdict
from harness.modules import HOST, module
from harness.net import Net
from harness.signing import COIN, Account, call, le

HOST.update(token_mint=(2, 0))
PAYEES, CALLS = 6_000_000, 12 if CONTROL else 1
net = Net(1, 1, block_time="1s", sets=["block_units=1000000"], start=False)
net.set(1, "archive", "true")
net.up()
stranger = Account(net, 1000 * COIN)
address = "".join(
    f"(i32.store8 (i32.const {at}) (i32.shr_u (local.get $next) (i32.const {24 - 8 * at})))"
    for at in range(4)
)
token = stranger.deploy(
    module(f"""(memory (export "memory") 1)
  (func (export "mint") (local $next i32)
    (drop (call $input (i32.const 300) (i32.const 8)))
    (i32.store (i32.const 64) (i32.const 1))
    (local.set $next (i32.load (i32.const 300)))
    (loop $payees
      (local.set $next (i32.add (local.get $next) (i32.const 1)))
      {address}
      (call $token_mint (i32.const 0) (i32.const 64))
      (br_if $payees (i32.lt_u (local.get $next) (i32.load (i32.const 304))))))""")
)


def peak_megabytes(i: int) -> int:
    found = re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{net.nodes[i].pid}/status").read_text())
    return int(found[1]) >> 10 if found else 0


each = PAYEES // CALLS
ranges = [le(at, 4) + le(at + each, 4) for at in range(0, PAYEES, each)]
last = net.ended(stranger.send(*(call(token, "mint", it, units=7 * each, tip=1) for it in ranges))[-1], 240)
assert last.get("final"), last
history = f"/v1/accounts/{stranger.address}/history"
is_indexed = until(lambda: net.get(history, 1).get("height", 0) >= last["height"], 60)
producer, archive = peak_megabytes(0), peak_megabytes(1)
say(
    f"the last call has {last['status']}. The producer has needed {producer} MB, and the archive {archive} MB"
)
# An archive runs each block twice, and has a cache for each run.
verdict(
    not is_indexed or archive > 2 * producer + 300,
    f"the archive needed {archive} MB where the producer needed {producer} MB",
    "the archive's memory stayed in proportion",
)
