"""For a thousandth of a coin, a stranger makes the audit reject a treasury's true books for good.

A stranger's contract emits 16 KiB of events, and then calls another, which pays the treasury one base unit
with a memo. The history, and so the books, now show that callee's memo. The audit looks for it only among
the events of the receipt, which holds the first 16 KiB. So it says that the line "is not in this block",
and that the books misstate what came in. --control emits no events first.
"""

from harness.case import CONTROL, say, verdict
from harness.contracts import CALLABLE, addresses
from harness.coop import Coop, file
from harness.modules import module
from harness.signing import COIN, Account, call

coop = Coop(settings=["chain.archive=true"])
net, stranger = coop.net, Account(coop.net, COIN)
PAYER = module(rf"""(memory 1) (data (i32.const 0) {addresses([coop.at])} "\01")
  (data (i32.const 200) "Memo\04\00\00\00gift")
  (func (export "pay") (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 8))
    (call $transfer (i32.const 0) (i32.const 32)))""")
payer = stranger.deploy(PAYER + CALLABLE)
NOTE = "(call $event (i32.const 48) (i32.const 3) (i32.const 1000) (i32.const 1005))"
CALLER = module(rf"""(memory 1) (data (i32.const 0) {addresses([payer])} "\01") (data (i32.const 48) "pay")
  (func (export "pay") {NOTE * (0 if CONTROL else 16)}
    (drop (call $call (i32.const 0) (i32.const 48) (i32.const 3)
      (i32.const 0) (i32.const 0) (i32.const 32) (i32.const 0) (i32.const 0))))""")
paid = stranger.do(call(stranger.deploy(CALLER), "pay", value=1))
assert paid["status"] == "succeeded", paid
say("the stranger has spent", 1 - net.balance(stranger.address) / COIN, "coins")
books = coop.run("books")
assert books.returncode == 0
audit = net.run("audit", "--genesis", net.dir / "genesis.json", "--books", file("books.csv", books.stdout))
verdict(audit.returncode, "the audit rejects books that are as they were printed", "the audit passes them")
