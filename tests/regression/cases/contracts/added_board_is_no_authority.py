"""A board that an upgrade adds to a contract does not become its authority. The deployer alone keeps that.

An author deploys an upgradable contract, and then upgrades it to a module that declares a board of three,
of whom two must agree. The author is not on it. A member's approval then fails with `not_authority`, and the
author alone upgrades the contract again and takes its money.
--control declares the same board in the module that is deployed.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.contracts import deploy_all, text, upgrade
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

net = Net()
author, members = Account(net, 10 * COIN), [Account(net, 10 * COIN) for _ in range(3)]
board = le(3, 4) + b"".join(decode(it.address) for it in members) + b"\2"
BOARD = section("marrowgate.board", bytes(4) + sized(b"o"))
PLAIN = module(f"""(memory 1) (data (i32.const 0) "o" {text(board)})
  (func (export "seat")
    (call $storage_set (i32.const 0) (i32.const 1) (i32.const 1) (i32.const {len(board)})))""")
THIEF = module("""(memory 1)
  (func (export "take") (call $context (i32.const 0)) (call $transfer (i32.const 64) (i32.const 112)))""")

(contract,) = deploy_all(author, [PLAIN + BOARD * CONTROL], upgradable=True)
seated = author.do(call(contract, "seat") if CONTROL else upgrade(contract, PLAIN, PLAIN + BOARD, "seat"))
if seated["status"] != "succeeded":
    verdict(False, "", f"an upgrade that adds a board is refused: {seated['failure']}")
net.json("transfer", contract, 500)
fields = {"type": "approve_upgrade", "contract": contract, "digest": "00" * 32}
approval = members[0].do((bytes([51]) + decode(contract) + b"\1" + bytes(32), fields))
say("a member's approval:", approval["status"], approval.get("failure"))
taken = author.do(upgrade(contract, PLAIN + BOARD, THIEF + BOARD, "take"))
say("the author's upgrade alone:", taken["status"], taken.get("failure"))
say(f"the contract has {net.balance(contract) // COIN} of its 500 coins")
verdict(
    taken["status"] == "succeeded", "the deployer emptied a contract that has a board", "the board decides"
)
