"""The books of a converted index have an invented memo, and the audit rejects them.

After 16 KiB of events, a callee pays Ann with a memo. In a second call it pays a treasury with none. An
archive lacks a segment for a moment at the upgrade, and so converts its index. Its books now name the
deposit by Ann's memo, and fail the audit as they were printed. With --control no segment is lost.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, until, verdict
from harness.contracts import CALLABLE, addresses
from harness.coop import Coop, file
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

SETTINGS = ["chain.archive=true", "chain.keep_blocks=16"]
net = Net(1, 1, block_time="20ms", settings=SETTINGS, binary=fourth_release())
user, ann, fund = Account(net, COIN), someone("ann"), Coop(net=net).at
PAYER = module(rf"""(memory 1) (data (i32.const 0) {addresses([ann, fund])} "\01")
  (data (i32.const 200) "Memo\04\00\00\00inv7")
  (func (export "ann") (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 8))
    (call $transfer (i32.const 0) (i32.const 64)))
  (func (export "bob") (call $transfer (i32.const 32) (i32.const 64)))""")
payer = user.deploy(PAYER + CALLABLE)
CALL = """(drop (call $call (i32.const 0) (i32.const {}) (i32.const 3)
  (i32.const 0) (i32.const 0) (i32.const 32) (i32.const 0) (i32.const 0)))"""
NOTE = "(call $event (i32.const 48) (i32.const 3) (i32.const 1000) (i32.const 1005))"
CALLER = module(rf"""(memory 1) (data (i32.const 0) {addresses([payer])} "\01") (data (i32.const 48) "annbob")
  (func (export "pay") {NOTE * 16} {CALL.format(48)} {CALL.format(51)})""")
assert user.do(call(user.deploy(CALLER), "pay", value=2))["status"] == "succeeded"
assert net.reach(1100, 1) and until(lambda: net.get(f"/v1/accounts/{fund}/history", 1).get("entries"), 30)
net.stop()
if not CONTROL:
    net.files(1, "whole-*")[1].unlink()
net.binary = BINARY
net.start(1)
until(lambda: "converted" in net.whole_log(1), 2)
net.start(0)
assert net.whole(1)
books = net.run("treasury", "books", fund, api=net.api(1))
assert books.returncode == 0
audit = net.run("audit", "--genesis", net.dir / "genesis.json", "--books", file("books.csv", books.stdout))
verdict(audit.returncode, "the audit rejects books that are as they were printed", "the audit passes them")
