"""A few requests for one page of a history kill a producer with 1 GiB and four threads.

A page is bounded by its 1,000 transactions, but a callee gets an entry for each account that it pays, and now
its memo on each. For 2 coins a stranger's callee pays 310 accounts 1,000 times, so a page of its history has
126 MB. That is built whole before the bound on unread replies is asked. The stranger asks for it 16 times at
once. With --control the same contract is called directly, which gives it one entry for each call.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

from harness.capped import Capped
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses
from harness.loopback import OPENER
from harness.modules import module
from harness.signing import COIN, Account, call, transfer

PAYER = module(r"""(memory 1) (data (i32.const 32) "\01") (data (i32.const 200) "Memo\20\00\00\00")
  (func (export "pay") (local $left i32) (local.set $left (i32.const 310))
    (call $event (i32.const 200) (i32.const 4) (i32.const 204) (i32.const 36))
    (loop $next (i32.store (i32.const 0) (local.get $left)) (call $transfer (i32.const 0) (i32.const 32))
      (br_if $next (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")
net = Capped(1 << 30, block_time="2s")
net.stop(0)
net.edit(0, "threads = 2", "threads = 4")
net.start_capped()
assert net.ready(0) == "ready"
stranger = Account(net, 5 * COIN)
payer = stranger.deploy(PAYER + CALLABLE)
CALLER = module(f"""(memory 1) (data (i32.const 0) {addresses([payer])} "pay")
  (func (export "pay") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3)
    (i32.const 0) (i32.const 0) (i32.const 64) (i32.const 0) (i32.const 0))))""")
stranger.do(transfer(payer, 310_000))
ids = stranger.send(*[call(payer if CONTROL else stranger.deploy(CALLER), "pay")] * 1000)
assert net.ended(ids[-1])["status"] == "succeeded"
wait_for(lambda: net.get(f"/v1/accounts/{payer}/history?limit=1").get("entries"))


def ask(_: int) -> int:
    with suppress(OSError, HTTPException):
        return len(OPENER.open(f"{net.api(0)}/v1/accounts/{payer}/history?limit=1000", timeout=30).read())
    return 0


say(f"the node has {net.megabytes()} MB")
with ThreadPoolExecutor(16) as pool:
    say("the largest reply has", max(pool.map(ask, range(16))), "bytes")
verdict(not net.survives(1), "the producer ran out of memory", "the producer lives")
