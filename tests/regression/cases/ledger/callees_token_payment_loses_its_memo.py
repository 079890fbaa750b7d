"""A contract's payment in tokens has no memo in any history, if another contract has called it.

The promises are that a contract sets the memo of its own payments by emitting `Memo`, and that an archive
lists every change of a balance with its memo. A till books a payment by that memo. `stage` in
crates/ledger/src/runtime/nest.rs notes a callee's memo only beside its coins, and `Moves::of`
(crates/index/src/accounts/entries.rs) gives what a callee pays in tokens `memo: None`. That is F1104 again,
for tokens.

A payer contract pays a shop once in coins and once in its token, with the memo INV-42. It is called through a
second contract. --control calls it directly.
"""

from harness.addresses import decode, someone
from harness.case import CONTROL, say, verdict
from harness.contracts import CALLABLE, text
from harness.modules import HOST, module
from harness.net import Net
from harness.signing import Account, call, sized, transfer

HOST.update(token_mint=(2, 0), token_transfer=(3, 0))
SHOP, MEMO = someone("shop"), sized(b"INV-42")
PAYER = module(f"""(memory 1)
  (data (i32.const 0) {text(decode(SHOP))}) (data (i32.const 32) "\\07")
  (data (i32.const 64) "Memo") (data (i32.const 80) {text(MEMO)})
  (func (export "stock") (call $context (i32.const 128)) (call $token_mint (i32.const 160) (i32.const 32)))
  (func (export "pay")
    (call $context (i32.const 128))
    (call $event (i32.const 64) (i32.const 4) (i32.const 80) (i32.const {len(MEMO)}))
    (call $transfer (i32.const 0) (i32.const 32))
    (call $token_transfer (i32.const 160) (i32.const 0) (i32.const 32)))""")

net = Net(settings=["chain.archive=true"])
user = Account(net)
payer = user.deploy(PAYER + CALLABLE)
router = user.deploy(
    module(f"""(memory 1) (data (i32.const 0) {text(decode(payer))}) (data (i32.const 32) "pay")
  (func (export "pay")
    (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3) (i32.const 0) (i32.const 0)
    (i32.const 64) (i32.const 0) (i32.const 0))))""")
)
for action in transfer(payer, 100), call(payer, "stock"), call(payer if CONTROL else router, "pay"):
    done = user.do(action)
    assert done["status"] == "succeeded", done
(coins,) = net.get(f"/v1/accounts/{SHOP}/history")["entries"]
(tokens,) = net.get(f"/v1/tokens/{payer}/accounts/{SHOP}/history")["entries"]
say("in coins:", coins)
say("in tokens:", tokens)
assert coins["memo"] == "INV-42"
verdict(tokens.get("memo") != "INV-42", f"the payment in tokens has the memo {tokens.get('memo')}")
