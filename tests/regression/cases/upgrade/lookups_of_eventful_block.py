"""Once a block holds thousands of calls with many events, four free lookups kill any node, for ever after (as
F43 did).

F43's fix bounds a receipt's JSON. But to find one receipt a node decodes its block's whole outcome, outside
every budget, once for each request that is under way, and its cache keeps the last whatever its size.

A lone producer with four threads runs the calls under rules 2, which let a block grow so large. It is
upgraded with 2 GiB, and then asked for four transactions' statuses at once, a few times. --control asks for
one at a time. With --archive the node is an archive, whose index by account must run those blocks again,
and then list every call.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import BINARY, CONTROL, say, second_release, until, verdict, wait_for
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

ARCHIVE = "--archive" in sys.argv
CALLS = 30_000 if ARCHIVE else 15_000
CODE = module("""(memory 1) (data (i32.const 0) "e") (func (export "spin") (loop br 0))
  (func (export "emit") (local $i i32)
    (loop $again (call $event (i32.const 0) (i32.const 1) (i32.const 0) (i32.const 1))
      (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 910)))))""")
net = Net(block_time="2s", settings=["process.threads=4"], binary=second_release())
stranger = Account(net, 40 * COIN)
contract = stranger.deploy(CODE)
lock = stranger.sign(call(contract, "spin", units=10**6))
stranger.post([lock])
wait_for(lambda: net.status(lock[0]) == "running")
ids = [
    id
    for _ in range(CALLS // 5000)
    for id in stranger.send(*[call(contract, "emit", units=1100) for _ in range(5000)])
]
wait_for(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == CALLS)
first = stranger.do(cancel(lock[1]["nonce"]))["ended_height"]
wait_for(lambda: net.get(f"/v1/contracts/{contract}").get("waiting") == 0)
last = net.height()
net.reach(last + 3)
say("calls by block:", [len(net.block(it)[1]["transactions"]) for it in range(first, last + 1)])
net.stop()
net.binary = BINARY
if ARCHIVE:
    net.set(0, "archive", "true")
net.start(0, "prlimit", f"--data={2 << 30}", "--core=0")
if ARCHIVE:
    history = f"/v1/accounts/{stranger.address}/history?limit=1000"
    assert until(lambda: not net.alive(0) or "entries" in net.get(history), 300), net.log(0, 3)
    if not net.alive(0):
        verdict(True, f"the index killed the node: {net.log(0, 3)}")
    pages = [net.get(history)]
    while pages[-1]["more"]:
        pages.append(net.get(f"{history}&cursor={pages[-1]['cursor']}"))
    missing = set(ids) - {entry["transaction"] for page in pages for entry in page["entries"]}
    if missing:
        verdict(True, f"the index lacks {len(missing)} calls")
assert net.ready(0, 60) == "ready", net.log(0, 3)
time.sleep(3)
say(f"restarted with 2 GiB, of which it uses {net.megabytes()} MB")
with ThreadPoolExecutor(1 if CONTROL else 4) as pool:
    paths = [f"{net.api(0)}/v1/transactions/{ids[at]}" for at in (2000, 5000, 8000, 11000) * 3]
    answers, peak = [pool.submit(http, it, None, 60) for it in paths], 0
    while not all(it.done() for it in answers):
        peak = max(peak, net.megabytes())
        time.sleep(0.02)
time.sleep(1)
say([it.result()[0] for it in answers], f"peak {peak} MB;", net.state(0), net.log(0, 2))
verdict(not net.alive(0), "a few lookups killed the node", "the node lives")
