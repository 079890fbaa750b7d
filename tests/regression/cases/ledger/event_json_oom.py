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
from harness.greedy import boaster
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, call

CODE = boaster(0) if CONTROL else boaster()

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
