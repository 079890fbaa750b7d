"""A contract's payment loses its memo if 16 KiB of events came first, even if a callee made those.

docs/reference/members.md: "each payment has the memo that its payer gave in that call." A checkout calls a
contract that logs 16 KiB of events, and then pays a shop with the memo "order-2". The history reads the
outermost contract's memo from the receipt, which holds only the first 16 KiB, so the shop gets the money
with no reference. The same archive lists the `Memo` among the checkout's events. With --control the callee
logs less.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

net, shop = Net(settings=["chain.archive=true"]), someone("shop")
customer = Account(net, COIN)
NOTE = "(call $event (i32.const 0) (i32.const 3) (i32.const 1000) (i32.const 1005))"
LOG = module(f'(memory 1) (data (i32.const 0) "Log") (func (export "log") {NOTE * (15 if CONTROL else 16)})')
log = customer.deploy(LOG + CALLABLE)
CHECKOUT = module(rf"""(memory 1) (data (i32.const 0) {addresses([log, shop])} "\01")
  (data (i32.const 200) "Memo\07\00\00\00order-2log")
  (func (export "pay")
    (drop (call $call (i32.const 0) (i32.const 215) (i32.const 3)
      (i32.const 0) (i32.const 0) (i32.const 100) (i32.const 0) (i32.const 0)))
    (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 11))
    (call $transfer (i32.const 32) (i32.const 64)))""")
checkout = customer.deploy(CHECKOUT)
paid = customer.do(call(checkout, "pay", value=1))
assert paid["status"] == "succeeded", paid

[entry] = until(lambda: net.get(f"/v1/accounts/{shop}/history").get("entries"), 20)
assert [it["name"] for it in net.get(f"/v1/contracts/{checkout}/events")["events"]] == ["Memo"]
say("the shop's history has", entry)
verdict(entry.get("memo") != "order-2", f"the checkout's payment has the memo {entry.get('memo')}")
