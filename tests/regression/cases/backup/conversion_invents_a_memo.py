"""The conversion gives a payment the memo of another payment, to somebody else.

In one transaction a callee is called twice. It pays Ann with the memo "inv7", and then Bob with none. The
archive of 0.4.0 has lost one segment when it is upgraded, and fetches it from the producer within seconds.
Nothing is given up, but the index is converted, and never made again. Bob's history now says "inv7" for
good, while another archive says that there was no memo. With --control no segment is lost.
"""

from harness.addresses import someone
from harness.case import BINARY, CONTROL, fourth_release, say, until, verdict
from harness.contracts import CALLABLE, addresses
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

SETTINGS = ["chain.archive=true", "chain.keep_blocks=16"]
net = Net(1, 1, block_time="20ms", settings=SETTINGS, binary=fourth_release())
user, ann, bob = Account(net, COIN), someone("ann"), someone("bob")
PAYER = module(rf"""(memory 1) (data (i32.const 0) {addresses([ann, bob])} "\01")
  (data (i32.const 200) "Memo\04\00\00\00inv7")
  (func (export "ann") (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 8))
    (call $transfer (i32.const 0) (i32.const 64)))
  (func (export "bob") (call $transfer (i32.const 32) (i32.const 64)))""")
payer = user.deploy(PAYER + CALLABLE)
CALL = """(drop (call $call (i32.const 0) (i32.const {}) (i32.const 3)
  (i32.const 0) (i32.const 0) (i32.const 32) (i32.const 0) (i32.const 0)))"""
CALLER = module(rf"""(memory 1) (data (i32.const 0) {addresses([payer])} "\01") (data (i32.const 48) "annbob")
  (func (export "pay") {CALL.format(48)} {CALL.format(51)})""")
assert user.do(call(user.deploy(CALLER), "pay", value=2))["status"] == "succeeded"


def memo(i: int) -> object:
    return until(lambda: net.get(f"/v1/accounts/{bob}/history", i).get("entries"), 30)[0].get("memo")


assert net.reach(1100, 1) and memo(1) is None
net.stop()
if not CONTROL:
    net.files(1, "whole-*")[1].unlink()
net.binary = BINARY
net.start(1)
until(lambda: "converted" in net.whole_log(1), 2)
net.start(0)
assert net.whole(1)
say("the follower has every block again, and Bob's memo there is", memo(1), net.log(1, 4))
net.stop(1)
net.start(1)
assert net.whole(1)
say("after a restart, the two archives say", memos := [memo(0), memo(1)])
verdict(any(memos), "Bob's payment has Ann's memo", "Bob's payment has no memo")
