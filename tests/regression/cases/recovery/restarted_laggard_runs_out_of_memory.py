"""A producer that is restarted while it lags runs all its vouched blocks in memory, and dies at every start.

A slow producer logs up to 256 blocks ahead of its execution, and vouches for them. It then runs them a few at
a time, and commits each by its certificate. But those certificates are only in memory. After a start,
`recover` (crates/replica/src/chain/recovery.rs) gives the logged blocks none, and nothing asks for them,
since their headers are known. `Chain::advance` (chain/execute.rs) counts an executed block against its window
only if that has a certificate, and `best_held` (chain/commit.rs) commits only up to one. So the node stands
at one height while it keeps every block's state, outcome and batches, with no checkpoint. When that outgrows
its memory it dies with nothing saved, and the next start does the same. If finality needs it, finality ends
once it can vouch no further. No final state is then far enough ahead for a state sync, so that lasts.

The promises are that starting a killed node is enough, that a node which is behind catches up, and that only
a window of blocks waits in memory.

Five producers have the large profile's terms with slots of 300 ms, and a long call rewrites 32 MB of storage.
They need under 200 MB each. One has 1 GB, and gets a twenty-fifth of its time until it is 140 blocks behind.
Then another fails, and the operator ends the starving and restarts the slow one. A supervisor starts it again
whenever it dies. --control ends the starving and does not restart it.
"""

import signal
import threading
import time

from harness.case import CONTROL, broken, say, until, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

SLOW, BEHIND, CAP = 4, 140, ["prlimit", f"--data={1 << 30}", "--core=0"]
WRITER = """(memory 1) (func (export "run") (local $i i32)
  (loop $again
    (i32.store (i32.const 0)
      (i32.and (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 16383)))
    (i32.store (i32.const 16) (local.get $i))
    (call $storage_set (i32.const 0) (i32.const 4) (i32.const 16) (i32.const 2000))
    (br $again)))"""
TERMS = ["block_units=10000000", "ordinary_units=24000000"]

net = Net(5, sets=TERMS, settings=["chain.archive=false"], start=False)
for i in range(5):
    net.start(i, *CAP * (i == SLOW))
assert all(net.ready(i, 60) == "ready" for i in range(5))
sender = Account(net)
sender.send(call(sender.deploy(module(WRITER)), "run", units=10**10, tip=1))


def height(i: int) -> int:
    return int(net.get("/v1/status", i).get("height", -1))


def starve() -> None:
    while not over.wait(0.004):
        net.signal(signal.SIGSTOP, SLOW)
        time.sleep(0.1)
        net.signal(signal.SIGCONT, SLOW)


over = threading.Event()
(starver := threading.Thread(target=starve, daemon=True)).start()
if not until(lambda: 0 <= height(SLOW) <= height(0) - BEHIND, 100, 1):
    broken(f"it is at block {height(SLOW)} of {height(0)}")
say(f"it has run block {height(SLOW)} of {height(0)}. Memory:", [net.megabytes(i) for i in range(5)], "MB")
net.kill(3)
over.set()
starver.join()
if not CONTROL:
    net.stop(SLOW)
    net.start(SLOW, *CAP)
goal, deaths, deadline = height(0), 0, time.time() + 60
while deaths < 3 and height(SLOW) < goal and time.time() < deadline:
    began, peak, heights = time.time(), 0, set[int]()
    while net.alive(SLOW) and (own := height(SLOW)) < goal and time.time() < deadline:
        peak, heights = max(peak, net.megabytes(SLOW)), heights | {own} - {-1}
        time.sleep(0.05)
    say(
        f"in {time.time() - began:.0f} s it showed {len(heights)} heights, and took {peak} MB:",
        net.state(SLOW),
    )
    if not net.alive(SLOW):
        deaths += 1
        why = [it for it in net.whole_log(SLOW).splitlines() if "alloc" in it][:1]
        say(f"final {net.height()}, confirmed {height(0)}", why)
        net.start(SLOW, *CAP)
verdict(
    deaths,
    f"the restarted producer ran out of memory at {deaths} starts in a row, and saved no block",
    f"it has caught up to block {height(SLOW)}, and block {net.height()} is final",
)
