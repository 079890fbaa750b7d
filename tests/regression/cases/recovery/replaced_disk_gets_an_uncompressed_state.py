"""A node that is restored, or that fetches the state of a moved chain, writes that state uncompressed.

The promises are that a chain on rules 6 stores its state compressed, that the files stay within 2.5 times the
live state plus 192 MiB, and that a node which loses its disk gets everything back. Only `recover`
(crates/replica/src/chain/recovery.rs) and `Plan::run` (chain/plan.rs) turn compression on, by the version of
the block log or the genesis. An empty home on a chain that began before rules 6 has neither until its sync is
over. `Restore::run` (crates/archive/src/backup/restore.rs) never turns it on, on any chain. So the new disk
needs three times the room that the state takes on every other node, and on a disk that suits those the node
stops at every start. The peer's estimate, by which the node makes room, is of the compressed size.

A chain of 0.5.0 moves to rules 6, and then gets rows that compress about as members' accounts do. Two
followers get disks with 2.5 times the room that the producer's whole home takes. One fetches the state, and
one is restored. With --control they get five times.
"""

import shutil
from typing import Any

from harness.case import CONTROL, WORK, fifth_release, say, until, verdict
from harness.disks import move_to_small_disk
from harness.modules import module
from harness.net import Net
from harness.operating import change
from harness.signing import Account, call

ROWS = """(memory 1) (func (export "fill") (local $i i32)
  (loop $again
    (i32.store8 (i32.const 29) (i32.shr_u (local.get $i) (i32.const 16)))
    (i32.store8 (i32.const 30) (i32.shr_u (local.get $i) (i32.const 8)))
    (i32.store8 (i32.const 31) (local.get $i))
    (call $hash (i32.const 0) (i32.const 32) (i32.const 32))
    (call $storage_set (i32.const 0) (i32.const 32) (i32.const 32) (i32.const 128))
    (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 1200000)))))"""

terms: dict[str, Any] = {
    "block_time": "100ms",
    "sets": ["block_units=1000000"],
    "settings": ["chain.archive=false"],
}
net = Net(followers=2, binary=fifth_release(), **terms)
net.upgrade()
change(net, [0], "--rules", 6)
net.stop(1, 2)
sender = Account(net)
assert sender.do(call(sender.deploy(module(ROWS)), "fill", units=10**9), 100)["status"] == "succeeded"
assert net.reach(net.height() + 130)
net.json("backup", "--home", net.home(0), WORK / "backup")
own = net.disk_megabytes(0)
room = int(own * (5 if CONTROL else 2.5))
say(f"the producer's home takes {own} MB, and the new disks have {room}")
for i in 1, 2:
    shutil.rmtree(net.home(i) / "data")
    move_to_small_disk(net.home(i), f"size={room}m")
restored = net.run("restore", "--home", net.home(2), WORK / "backup").returncode == 0
say(f"the restored home takes {net.disk_megabytes(2)} MB")
for _ in range(2):
    net.start(1)
    until(lambda: net.ready(1, 1) == "ready" or not net.alive(1), 45)
    say(f"the other is {net.state(1)}, and takes {net.disk_megabytes(1)} MB", net.log(1, 2))
    if net.alive(1):
        break
synced = net.ready(1, 1) == "ready"
verdict(
    not (restored and synced),
    f"a state of {own} MB does not fit {room} MB: restored {restored}, fetched {synced}",
    "both nodes have the state",
)
