"""An event stream at a follower that has lost its link never ends, and so misses every later deposit in
silence.

docs/reference/api.md says that the stream ends if the node falls behind, which is what sends an EventSource
back to its balancer. The follower falls 130 blocks behind and says so at /v1/health, but the stream goes on
with its comments. With --control the link is not cut.
"""

import threading
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.loopback import OPENER, http

link = Laggard()
net, exchange = link.net, someone("exchange")
lines: list[bytes] = []
stream = OPENER.open(f"{net.api(1)}/v1/events?address={exchange}")
reader = threading.Thread(target=lambda: lines.extend(iter(stream.readline, b"")), daemon=True)
reader.start()
link.cut = not CONTROL
id = net.json("transfer", exchange, 10)["id"]
time.sleep(40)
seen = any(id.encode() in line for line in lines)
say("nodes:", net.states(), "; the follower's health:", http(net.api(1) + "/v1/health")[0])
say(
    "the stream is",
    "open" if reader.is_alive() else "closed",
    "; the deposit was",
    "listed" if seen else "not listed",
    "; its last lines:",
    lines[-4:],
)
verdict(
    reader.is_alive() and not seen,
    "the node is far behind, and its stream neither ends nor says so",
    "the stream listed the deposit or ended",
)
