"""A stranger keeps a board from ever stopping a call of its contract, if the board lies in another contract.

The board is stored in a contract that declares none itself. The ledger watches eight such places there. A
stranger deploys eight contracts that declare other places, which name the stranger. One failed `stop` at
each ends the real board's term. Ann's and Bob's stops then never add up to two, and the endless call runs
on. With --control the stranger has seven.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, Action, call, le, sized

# A directory: anybody may file one entry under a key of one byte, and none can be changed.
DIRECTORY = module("""(memory 1) (func (export "file") (local $n i32)
  (local.set $n (call $input (i32.const 0) (i32.const 200)))
  (if (i32.ge_s (call $storage_get (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 300) (i32.const 0))
    (i32.const 0)) (then unreachable))
  (call $storage_set (i32.const 0) (i32.const 1) (i32.const 1) (i32.sub (local.get $n) (i32.const 1))))""")

net = Net(block_time="100ms")
ann, bob, stranger = (Account(net, 1000 * COIN) for _ in range(3))
directory = ann.deploy(DIRECTORY)


def governed(key: bytes, *members: Account) -> str:
    board = le(len(members), 4) + b"".join(decode(it.address) for it in members) + bytes([len(members)])
    assert members[0].do(call(directory, "file", key + board))["status"] == "succeeded"
    declared = section("marrowgate.board", b"\1\0\0\0" + sized(key))
    return members[0].deploy(module(SPIN) + declared, [directory])


def stop(contract: str, id: str) -> Action:
    fields = {"type": "stop", "contract": contract, "computation": id}
    return b"\5" + decode(contract) + bytes.fromhex(id), fields


victim = governed(b"o", ann, bob)
decoys = [governed(bytes([it + 1]), stranger) for it in range(7 if CONTROL else 8)]
(endless,) = stranger.send(call(victim, "main", units=10**8))
wait_for(lambda: net.status(endless) == "running")
for member in ann, bob, ann, bob:
    done = member.do(stop(victim, endless))
    say("a member's stop:", done["status"], "and the call is", net.status(endless))
    net.ended(stranger.send(*(stop(it, endless) for it in decoys))[-1])
verdict(net.status(endless) == "running", "the whole board could not stop a call", "the board stopped it")
