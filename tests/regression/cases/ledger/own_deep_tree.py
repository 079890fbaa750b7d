"""One long call, for 0.01 coins a block, makes every node write and keep about 120 MB a block.

A write's depth is priced by the storage as it was when the call started. So a call that first makes its own
tree 512 branches deep then copies 500 KB for each write at the price of a shallow one, and a kept snapshot
keeps each copy. Steps do not count that as effort either. Default genesis. --control builds the same tree in
an earlier call, so the depth is priced.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.modules import DEEPEN, module
from harness.net import Net
from harness.signing import Account, call

CODE = module(f"""(memory 1)
  {DEEPEN}
  (func $write (export "write")
    (loop $again
      (i32.store (i32.const 1024) (i32.add (i32.load (i32.const 1024)) (i32.const 1)))
      (call $storage_set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 4))
      (call $snapshot_keep (i32.const 0) (i32.const 0) (i32.const 0))
      (br $again)))
  (func (export "both") (call $build) (call $write))""")
net = Net(block_time="2s")
stranger = Account(net, 2_000_000)
contract = stranger.deploy(CODE)
if CONTROL:
    stranger.do(call(contract, "build", units=100_000))
(id,) = stranger.send(call(contract, "write" if CONTROL else "both", units=1_000_000))


def units() -> int:
    return int((net.get(f"/v1/transactions/{id}").get("progress") or {}).get("units", 0))


wait_for(lambda: units() >= (1 if CONTROL else 70_000) or net.status(id) == "failed", 300)
before = net.disk_megabytes()
assert net.reach(net.height() + 6)
each = (net.disk_megabytes() - before) // 6
verdict(each > 60, f"one call makes the node keep {each} MB a block")
