"""Under rules 3, 50,000 waiting calls of under 70 units no longer run within 15 blocks of the lock's end.

A contract keeps a balance for each of a million holders, by address. While it is locked, 50,000 calls arrive,
of which each changes eight holders' balances for about 60 units. Rules 3 count each write's bucket and
branches at 32 ns a byte, and end the extensions when those make a slot. So a block runs only a fraction of
the calls that it ran before.

The genesis and settings are the default. --control runs release 96606b1. --token makes each call a plain
transfer of a token, with two writes, and gives the most that a block ran. With --large each holder's row
is loaded with 200 bytes, so that buckets are nearly full.
"""

import collections
import sys

from harness.case import BINARY, CONTROL, say, second_release, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, le

HOLDERS, CALLS, TOKEN = 1_000_000, 50_000, "--token" in sys.argv
ROW_BYTES = 200 if "--large" in sys.argv else 16
WRITES = 2 if TOKEN else 8
CODE = module(f"""(memory 1) (func (export "spin") (loop br 0))
  (func (export "credit") (local $left i32)
    (drop (call $input (i32.const 0) (i32.const 12)))
    (local.set $left (i32.load (i32.const 4)))
    (loop $again
      (i32.store (i32.const 0)
        (i32.rem_u (i32.add (i32.load (i32.const 0)) (i32.const 1)) (i32.const {HOLDERS})))
      (call $hash (i32.const 0) (i32.const 4) (i32.const 64))
      (call $storage_set (i32.const 64) (i32.const 32) (i32.const 0)
        (select (i32.const 16) (i32.const {ROW_BYTES}) (i32.load (i32.const 8))))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(block_time="2s", binary=second_release() if CONTROL else BINARY)
user = Account(net, 1000 * COIN)
contract = user.deploy(CODE)
batch = 250 if ROW_BYTES == 16 else 125
loads = [call(contract, "credit", le(it, 4) + le(batch, 4) + le(0, 4)) for it in range(0, HOLDERS, batch)]
before, loaded = net.height(), [net.ended(it, 300) for it in user.send(*loads)[-1:]]
say(f"{HOLDERS} holders were loaded in {loaded[0]['ended_height'] - before} blocks:", loaded[0]["status"])
assert loaded[0]["status"] == "succeeded", loaded
lock = user.sign(call(contract, "spin", units=10**8))
user.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
ids: list[str] = []
for first in range(0, CALLS, 5000):
    inputs = (le(it * 7919 % HOLDERS, 4) + le(WRITES, 4) + le(it + 1, 4) for it in range(first, first + 5000))
    ids += user.send(*(call(contract, "credit", it, 70) for it in inputs))
wait_for(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == CALLS, 120)
lifted = user.do(cancel(lock[1]["nonce"]))["ended_height"]
wait_for(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == 0, 300)
ended = [net.ended(it) for it in (*ids[::100], ids[-1])]
assert all(it["status"] == "succeeded" for it in ended), ended[0]
each = collections.Counter(it["ended_height"] - lifted for it in ended)
say(
    f"each call used {ended[0]['units']} units, its size included. By block:",
    [100 * each[it] for it in sorted(each)],
)
verdict(max(each) > 15, f"the line took {max(each)} blocks after the lock had lifted")
