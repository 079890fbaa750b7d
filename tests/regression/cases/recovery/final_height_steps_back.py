"""Just after a restart, /v1/status gives a final height, and then a lower one.

Until the receipt index has been read in again, the status takes its heights from the replica. Then it
switches to the index's first snapshot, which is of the tips from when its last round of reading began. Blocks
that became final meanwhile are taken back. SIGKILL is enough. --control leaves out the restarts.
"""

import json
import time
from http.client import HTTPConnection, HTTPException

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import COIN, Account, transfer

net, payee = Net(block_time="2s"), someone("payee")
sender = Account(net, 100_000 * COIN)
falls: list[int] = []
for _ in range(30):
    sender.send(*[transfer(payee, 1) for _ in range(2_000)])
for attempt in range(1, 41):
    if not CONTROL:
        net.kill(0)
        time.sleep(2)
        net.start(0)
    link, highest, deadline = HTTPConnection("127.0.0.1", net.port, timeout=3), 0, time.time() + 0.7
    while time.time() < deadline:
        try:
            link.request("GET", "/v1/status")
            status = json.load(link.getresponse())
        except (OSError, HTTPException):
            link.close()
            time.sleep(0.005)
            continue
        if status["final_height"] < highest:
            falls.append(attempt)
            say(f"start {attempt}: final_height {highest}, and then {status['final_height']}")
            break
        highest = status["final_height"]
    if len(falls) == 3:
        break
verdict(falls, f"the final height fell after {len(falls)} of {attempt} starts", "the final height never fell")
