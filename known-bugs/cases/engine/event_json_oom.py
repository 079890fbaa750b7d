"""Looking up one transaction, or simulating it, makes a node run out of memory.

A decoded value may take 64 MiB, but that bound is for each event, and a call may emit 700. An event of four
bytes whose type is a list of units claims a million items. So the status of a call that cost 1,000 base units
takes 22 GB, on every node that is asked for it, for ever. /simulate does the same with no transaction
(--simulate).

The node has default settings, and its memory is capped at 2 GiB. --control emits the same events with empty
lists.
"""

import sys
import time

from harness.case import CONTROL, say, verdict
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

INTERFACE = {"version": 1, "methods": [], "events": [{"name": "e", "type": {"list": "unit"}}]}
CODE = module(
    f"""(memory 1) (data (i32.const 0) "e") (func (export "run") (local $i i32)
  (i32.store (i32.const 4) (i32.const {0 if CONTROL else 1_000_000}))
  (loop $again
    (call $event (i32.const 0) (i32.const 1) (i32.const 4) (i32.const 4))
    (br_if $again
      (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 700)))))""",
    INTERFACE,
)

request: tuple[str, object]
net, deaths = Net(start=False), 0
for attempt in range(2):
    net.start(0, "prlimit", f"--data={2 << 30}", "--core=0")
    assert net.ready(0) == "ready", net.log(0, 3)
    if attempt == 0:
        stranger = Account(net, 3000)
        contract = stranger.deploy(CODE)
        if "--simulate" in sys.argv:
            request = f"/v1/contracts/{contract}/simulate", {"method": "run", "input": ""}
        else:
            request = f"/v1/transactions/{stranger.send(call(contract, 'run'))[0]}", None
            time.sleep(2)
    answer = http(net.api(0) + request[0], request[1], 100)
    time.sleep(1)
    say(
        request[0],
        "gives",
        str(answer)[:100],
        "and the node is",
        net.state(0),
        [it for it in net.whole_log(0).splitlines() if "alloc" in it][:1],
    )
    if net.alive(0):
        break
    deaths += 1
verdict(deaths == 2, "one request killed the node, and did so again after a restart", "the node answered")
