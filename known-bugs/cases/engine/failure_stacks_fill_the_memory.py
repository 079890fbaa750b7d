"""Calls that fail with a long stack make a block's receipts fill the memory. The node dies at every start.

A block counts the bytes of events, outputs and messages, but not those of a failure's stack. That may be as
large as half the call's fuel pays for, and fuel for a module's size counts as no effort. So a call to a
padded module that traps 16 functions deep leaves 1 KB, and counts as 9 us. A stranger lets such calls wait
behind a lock, and then lifts it.
One producer has the default genesis and 1 GiB. --control makes the calls trap in their first function.
"""

import time
from itertools import pairwise

from harness.case import CONTROL, WORK, say, sh, verdict, wait_for
from harness.modules import section
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CALLS, CAP = 200_000, 1 << 30
names = [f"${it:f>48}" for it in range(16)]
chain = "".join(f"(func {name} call {callee})" for name, callee in pairwise(names))
(WORK / "m.wat").write_text(f"""(module {chain} (func {names[-1]} unreachable)
  (func (export "spin") (loop br 0)) (func (export "f") {"unreachable" * CONTROL} call {names[0]}))""")
sh("wat2wasm", "--debug-names", WORK / "m.wat", "-o", WORK / "m.wasm")
net = Net(block_time="2s", start=False)


def start() -> None:
    net.start(0, "prlimit", f"--data={CAP}", "--core=0")


def watch(seconds: float) -> None:
    deadline, peak = time.time() + seconds, 0
    while time.time() < deadline and net.alive(0):
        peak = max(peak, net.megabytes())
        time.sleep(0.02)
    say(f"peak {peak} MB.", net.states(), [it for it in net.whole_log(0).splitlines() if "alloc" in it][:1])


start()
assert net.ready(0) == "ready"
stranger = Account(net, 100 * COIN)
contract = stranger.deploy((WORK / "m.wasm").read_bytes() + section("pad", bytes(260_800)))
lock = stranger.sign(call(contract, "spin", units=10**7))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
for _ in range(CALLS // 5_000):
    ids = stranger.send(*[call(contract, "f", units=70)] * 5_000)
wait_for(lambda: net.status(ids[-1]) == "waiting")
say(f"{CALLS} calls wait, and the node has {net.megabytes()} MB")
height = net.height()
stranger.send(cancel(lock[1]["nonce"]))
watch(25)
deaths = 0
while not net.alive(0) and (deaths := deaths + 1) < 3:
    start()
    watch(20)
verdict(deaths, f"the producer ran out of memory at {deaths} starts in a row", "the chain goes on")
