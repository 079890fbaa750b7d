"""F3060: tokens that a contract pays to a treasury can never be spent, and a take-back leaves tokens behind.

An issuer's contract pays 500 tokens to the cooperative, at the address by which everyone knows it. The call
succeeds, and the treasury's balance shows them. No command and no method of the fund can move them. With
--control the cooperative is paid at an officer's key.

Promise: money is not stranded. A holder's transfer of tokens to a contract is refused for that very reason
(docs/reference/tokens.md), and `recover` exists for coins. docs/known-issues.md admits the gap.

Cause: `token_mint` and `token_transfer` (crates/ledger/src/runtime/tokens.rs) credit any address, and
`PaymentKind` (contracts/fund/src/payout.rs, `pay`) has no withdrawal of a token. Only new code for the fund
could free them.
"""

from harness.addresses import decode, someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.modules import HOST, module
from harness.signing import COIN, Account, call, le

HOST.update(token_mint=(2, 0))
coop = Coop()
net, supplier = coop.net, someone("supplier")
issuer = Account(net, 100 * COIN)
token = issuer.deploy(
    module("""(memory (export "memory") 1)
  (func (export "pay")
    (drop (call $input (i32.const 0) (i32.const 48)))
    (call $token_mint (i32.const 0) (i32.const 32)))""")
)


def tokens(address: str) -> int:
    return int(net.json("balance", address, "--token", token)["balance"])


holder = net.address() if CONTROL else coop.at
paid = issuer.do(call(token, "pay", decode(holder) + le(500 * COIN, 16)))
say("the payment has", paid["status"], "and the cooperative holds", tokens(holder))
if tokens(holder) == 0:
    verdict(False, "the payment was refused")

if CONTROL:
    net.run("transfer", supplier, 500, "--token", token)
else:
    coop.run("withdraw", supplier, 500, "--token", token, "--id", "tokens")
    coop.run("recover", "--token", token)
    usage = net.attempt("treasury", "--help").stdout + net.attempt("contract", "show", coop.at).stdout
    say("the commands and the fund's methods name tokens", usage.lower().count("token"), "times")
verdict(tokens(supplier) == 0, "the treasury holds 500 tokens that nobody can spend", "the tokens were spent")
