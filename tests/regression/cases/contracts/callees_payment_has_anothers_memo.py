"""A contract's payment loses its memo when another contract has called it, and gets that one's instead.

"A contract gives its payments a memo by emitting an event named `Memo`." A checkout pays a shop with the memo
"order-2". A wallet contract pays a landlord with "rent-11", and then calls the checkout. `CallReceipt::memo`
in crates/ledger/src/receipt.rs reads only the outermost contract's event, and the history puts that on every
payment of the transaction. So the shop's till books the checkout's payment under a reference that it never
gave.

With --control the customer calls the checkout directly.
"""

from harness.addresses import decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le

MEMO = "(call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 11))"
CHECKOUT = rf"""(memory 1) (data (i32.const 200) "Memo\07\00\00\00order-2") (func (export "pay")
  (drop (call $input (i32.const 0) (i32.const 112))) {MEMO} (call $transfer (i32.const 16) (i32.const 0)))"""
WALLET = rf"""(import "marrowgate" "call" (func $other (param{" i32" * 8}) (result i32)))
  (memory 1) (data (i32.const 200) "Memo\07\00\00\00rent-11pay") (func (export "pay")
  (drop (call $input (i32.const 0) (i32.const 112))) {MEMO} (call $transfer (i32.const 48) (i32.const 0))
  (drop (call $other (i32.const 80) (i32.const 215) (i32.const 3)
    (i32.const 0) (i32.const 112) (i32.const 0) (i32.const 0) (i32.const 0))))"""
net, shop = Net(), someone("shop")
customer = Account(net, 100 * COIN)
checkout = customer.deploy(module(CHECKOUT) + section("marrowgate.callable", b""))
wallet = customer.deploy(module(WALLET))
order = le(COIN, 16) + b"".join(map(decode, (shop, someone("landlord"), checkout)))
paid = customer.do(call(checkout if CONTROL else wallet, "pay", order, value=2 * COIN))
assert paid["status"] == "succeeded", paid

[entry] = until(lambda: net.get(f"/v1/accounts/{shop}/history").get("entries"), 20)
say("the shop's history has", entry)
assert entry["counterparty"] == checkout
verdict(entry.get("memo") != "order-2", f"the checkout's payment has the memo {entry.get('memo')}")
