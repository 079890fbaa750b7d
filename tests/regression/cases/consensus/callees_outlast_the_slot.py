"""One first run can load so many large modules that it takes longer than a slot of the fast profile.

A genesis is refused if the work that nothing cuts short could take over a quarter of a slot. That counts a
first run's instructions, but not the loading of its callees. A stranger deploys more code than a node's cache
of modules holds, and sends calls of 2,000 units that each ask four of them, the most allowed, for a view.
Four producers have the fast profile's terms. --control has every call ask the same four, which stay cached.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.contracts import addresses, deploy_all
from harness.modules import module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le, submit

SLOT, SETS, SET_BYTES = 0.3, 42, 4 * 32
net = Net(4, block_time="300ms", sets=["block_units=1000000"])
stranger = Account(net, 20 * COIN)
SLOW = module(f"""{"(type (func))" * 48_000} (func (export "v"))
  (func (result i32) i32.const 0 {"i32.clz " * 116_000})""")
callees = deploy_all(stranger, [SLOW + section("number", le(it, 2)) for it in range(4 * SETS)])
ASKER = module(f"""(memory 1) (data (i32.const 0) {addresses(callees)}) (data (i32.const 8192) "v")
  (func (export "ask") (local $at i32) (drop (call $input (i32.const 8200) (i32.const 4))) (loop $next
    (drop (call $view (i32.add (local.get $at) (i32.load (i32.const 8200))) (i32.const 8192) (i32.const 1)
      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    (local.set $at (i32.add (local.get $at) (i32.const 32)))
    (br_if $next (i32.lt_u (local.get $at) (i32.const {SET_BYTES})))))""")
asker = stranger.deploy(ASKER)
asked = stranger.do(call(asker, "ask", bytes(4)))
assert asked["status"] == "succeeded", asked

first, began, gap = net.height(), time.time(), 0.0
height, seen, sent = first, began, 0
while time.time() < began + 30:
    submit(
        net, sent % 4, [stranger.sign(call(asker, "ask", le(0 if CONTROL else sent % SETS * SET_BYTES, 4)))]
    )
    sent += 1
    if (now := net.height()) > height:
        height, seen = now, time.time()
    gap = max(gap, time.time() - seen)
    time.sleep(0.1)
slots = round((time.time() - began) / SLOT)
say(f"beside {sent} such calls, {slots} slots had {height - first} blocks, with none for {gap:.1f} s")
verdict(
    height - first < 0.75 * slots, "a stranger's calls cost the chain many slots", "blocks kept their pace"
)
