"""A token's list of holders shows the payees of a payout that is still running, and is then cancelled.

A token has one holder. Its issuer begins to mint for 5,000 new accounts, and never lands. Every balance and
the supply stay as they were. But another contract that goes through the holders, as `token.holders()` does,
now meets those 5,000 addresses too, with a balance of 0. It pays for each, so a call that has prepaid its
simulated units and as much again fails with `out_of_units`. How many it meets depends on how far the payout
has come, and so on tips and effort. With --control the issuer's long call mints nothing.

Promise: a long call's writes become visible all at once, in the block of its last step, and a cancelled one
has no effect (B7, L3). A tip or a block's effort never changes a result or a fee (L34). tokens.md and
costs.md name only former holders, and a holder's unfolded credits beyond four, as extra costs.

Cause: `Holders::next_account` (crates/ledger/src/world/tokens/holders.rs) takes its next holder from the tree
of credits whatever the stage of the credit's layer. `add_credits` leaves a staged or dropped amount out, but
the address is still given to the contract, and `token_next` charges for it.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.loopback import http
from harness.modules import HOST, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le

HOST.update(token_mint=(2, 0), token_next=(3, 1))
PAYEES = 5_000

net = Net()
user = Account(net, 2000 * COIN)
issuer = user.deploy(
    module("""(memory (export "memory") 1) (data (i32.const 200) "\\01")
  (func (export "init") (call $context (i32.const 0)) (call $token_mint (i32.const 0) (i32.const 200)))
  (func (export "drop") (local $left i32)
    (drop (call $input (i32.const 300) (i32.const 4)))
    (local.set $left (i32.load (i32.const 300)))
    (loop $pay (if (local.get $left) (then
      (i32.store (i32.const 400) (local.get $left))
      (call $token_mint (i32.const 400) (i32.const 200))
      (local.set $left (i32.sub (local.get $left) (i32.const 1)))
      (br $pay))))
    (loop br 0))""")
)
counter = user.deploy(
    module("""(memory (export "memory") 1)
  (func (export "count")
    (drop (call $input (i32.const 0) (i32.const 32)))
    (loop $walk (if (call $token_next (i32.const 0) (i32.const 100) (i32.const 200)) (then
      (i32.store (i32.const 300) (i32.add (i32.load (i32.const 300)) (i32.const 1)))
      (br $walk))))
    (call $output (i32.const 300) (i32.const 4)))""")
)
assert user.do(call(issuer, "init"))["status"] == "succeeded"


def look(when: str) -> tuple[int, int]:
    request = {"method": "count", "input": decode(issuer).hex()}
    reply = http(f"{net.api(0)}/v1/contracts/{counter}/simulate", request)[1]
    met, supply = int.from_bytes(bytes.fromhex(reply["output"]), "little"), net.get(f"/v1/tokens/{issuer}")
    say(
        f"{when} the supply is {supply['supply']}, and the list has {met} holders, for {reply['units']} units"
    )
    return met, reply["units"]


before, units = look("at first")
payout = user.sign(call(issuer, "drop", le(0 if CONTROL else PAYEES, 4), units=10**8))
user.post([payout])
wait_for(lambda: net.status(payout[0]) == "running")
net.reach(net.height() + 10)
during, _ = look("during the payout")
counted = user.do(call(counter, "count", decode(issuer), units=2 * units))
say(f"a count that has prepaid {2 * units} units has", counted["status"], counted.get("failure") or "")
net.reach(user.do(cancel(payout[1]["nonce"]))["ended_height"] + 5)
look(f"after the payout has {net.status(payout[0])}")
verdict(
    during != before or counted["status"] != "succeeded",
    f"a payout that never landed put {during - before} addresses into the list of holders",
    "the list showed nothing of the running payout",
)
