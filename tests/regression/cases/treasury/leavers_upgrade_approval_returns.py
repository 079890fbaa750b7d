"""An approval of an upgrade that has lapsed, because its member left the board, counts again if they return.

Ann approves an upgrade, and leaves the board. The API then lists no approval, and she cannot withdraw one.
She later joins again and approves nothing, but Bob alone can now carry out that upgrade, where two must
agree. --control gives the seat to a newcomer instead.
"""

from blake3 import blake3

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.contracts import deploy_all, upgrade
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, Action, call, le, sized

OLD = module("""(memory 1) (data (i32.const 0) "o") (func (export "seat")
  (call $storage_set (i32.const 0) (i32.const 1) (i32.const 8)
    (call $input (i32.const 8) (i32.const 200))))""")
OLD += section("marrowgate.board", bytes(4) + sized(b"o"))
NEW = OLD + section("version", b"2")

net = Net()
ann, bob, cat, dan = (Account(net, 10 * COIN) for _ in range(4))
(contract,) = deploy_all(bob, [OLD], upgradable=True)


def seat(*members: Account) -> None:
    board = le(len(members), 4) + b"".join(decode(it.address) for it in members) + b"\2"
    assert bob.do(call(contract, "seat", board))["status"] == "succeeded"


def approve(digest: bytes) -> Action:
    fields = {"type": "approve_upgrade", "contract": contract, "digest": digest.hex() or None}
    return bytes([51]) + decode(contract) + bytes([bool(digest)]) + digest, fields


seat(ann, bob, cat)
digest = blake3(b"upgr" + decode(contract) + blake3(OLD).digest() + blake3(NEW).digest() + bytes(8)).digest()
assert ann.do(approve(digest))["status"] == "succeeded"
seat(bob, cat)
say("approvals once Ann has left:", net.get(f"/v1/contracts/{contract}")["upgraders"]["approvals"])
say("her withdrawal:", ann.do(approve(b"")).get("failure"))
seat(dan if CONTROL else ann, bob, cat)
done = bob.do(upgrade(contract, OLD, NEW))
say("Bob's upgrade alone:", done["status"], done.get("failure"))
verdict(done["status"] == "succeeded", "a lapsed approval carried an upgrade", "the approval stayed lapsed")
