"""Any user can still make `audit` fail a good chain for ever: check P3 misses a board that lasts less than a
block.

Calls of a board's members go first in their contract's line. The audit reads the board only before and after
each block. Here one block names a board of one, locks the contract, parks a stranger's call and then the
member's, and stops the lock. The member's call rightly goes first, and hands the board on. The audit never
saw that board, and reports that the call "runs before an earlier call". A leader puts stops first, up to an
eighth of a block, so that eighth is filled, for under a coin.

--control names the board a block earlier.
"""

from harness.addresses import decode, someone
from harness.case import CONTROL, say, verdict
from harness.modules import module, section
from harness.operators import Operators
from harness.signing import COIN, Account, Action, call, le, sized, top_up

MODULE = module("""(memory 1) (data (i32.const 100) "b")
  (func (export "spin") (loop br 0)) (func (export "nop"))
  (func (export "name") (call $storage_set (i32.const 100) (i32.const 1)
    (i32.const 0) (call $input (i32.const 0) (i32.const 100))))""")
MODULE += section("marrowgate.board", b"\0\0\0\1" + sized(b"b"))


def name(member: str) -> Action:
    return call(contract, "name", le(1, 4) + decode(member) + b"\1")


def stop(id: str) -> Action:
    return b"\5" + decode(contract) + bytes.fromhex(id), {
        "type": "stop",
        "contract": contract,
        "computation": id,
    }


def fill_the_urgent_share() -> None:
    """At the start of a slot, sends what fills the eighth of a block that goes before ordinary calls."""
    filler = Account(net, 2 * COIN)
    padding = [filler.sign(top_up(1 << 40, 1, 0)) for _ in range(4_000)]
    net.reach(net.height() + 1)
    filler.post(padding)


net = Operators(1, block_time="2s")
member, stranger = Account(net, 100 * COIN), Account(net, 100 * COIN)
contract = member.deploy(MODULE)
named = member.sign(name(member.address))
if CONTROL:
    net.ended(member.post([named])[0])
lock = stranger.sign(call(contract, "spin", units=10**5))
rest = [
    lock,
    stranger.sign(call(contract, "nop")),
    member.sign(name(someone("next"))),
    member.sign(stop(lock[0])),
]
fill_the_urgent_share()
ended = [net.ended(id) for id in member.post(rest if CONTROL else [named, *rest])]
say([(it["status"], it["ended_height"]) for it in ended])
audit = net.run("audit", "--genesis", net.genesis)
verdict(
    audit.returncode != 0 and "P3" in audit.stdout,
    "the audit reports a violation in a chain that followed the rules",
    "the audit passes",
)
