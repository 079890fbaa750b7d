"""A lone producer that starts with --trust-disk fills three caches at once, and outgrows its machine.

`recover` (crates/replica/src/chain/recovery.rs) always ends in `Tree::warm_up_aside`
(crates/state/src/warm.rs). That thread holds its store until the cache is full, and nothing stops it when the
store's owner has gone. A restart recovers the disk several times in one process: for the card, for
`Join::plan`, and for the node itself (`restart_alone` in crates/node/src/restart.rs). Each time makes a new
store with a cache of the full size, and leaves a thread to fill it. So the node needs three times its cache,
just when it is to bring the chain back. Shown the 8 GiB that the manual asks for, a node with 3.1 GB of state
took 9.5 GB, where a plain start took 3.3.

The promise is that the cache takes at most `cache_bytes`, and half of the machine's memory beyond 2 GiB or
192 MiB.

To keep the state small, the node is shown a machine of 512 MiB, which is what any node is taken to need. Its
disk is put back from a copy. With --control it starts plainly on its own disk.
"""

import re
import shutil
import time
from pathlib import Path

from harness.case import CONTROL, WORK, say, sh, verdict
from harness.contracts import deploy_all
from harness.faults import require_namespaces
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

MACHINE_MB = 512
ROWS = """(memory 1) (func (export "fill") (local $i i32) (call $context (i32.const 64))
  (loop $again
    (i32.store (i32.const 0) (local.get $i))
    (call $storage_set (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 4200))
    (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 9000)))))"""

require_namespaces()
net = Net(block_time="100ms", sets=["block_units=10000000"], settings=["chain.archive=false"])
sender = Account(net)
ids = sender.send(*[call(it, "fill", units=10**8) for it in deploy_all(sender, [module(ROWS)] * 10)])
assert all(net.ended(it)["status"] == "succeeded" for it in ids)
assert net.reach((net.height() // 64 + 1) * 64 + 2)
net.stop()
if not CONTROL:
    data = net.home(0) / "data"
    data.rename(WORK / "copy")
    shutil.copytree(WORK / "copy", data)
(WORK / "meminfo").write_text(f"MemTotal: {MACHINE_MB << 10} kB\n")
sh("mount", "--bind", WORK / "meminfo", "/proc/meminfo")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready"
time.sleep(4)
peak = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{net.nodes[0].pid}/status").read_text())[0]) >> 10
say(f"the state takes {net.disk_megabytes()} MB of disk")
verdict(peak > MACHINE_MB, f"the node took {peak} MB on a machine of {MACHINE_MB}")
