"""Free view requests of 1 MB make a node take a gigabyte each, while it encodes their arguments.

A field that is an option may be left out, and then encodes as one byte. So `{}` is 1,600 bytes for a struct
of 1,600 options, and a list of 340,000 of them is 544 MB. The limit of 64 KiB on the input is checked only
afterwards. The node has 8 threads (the default with 8 cores) and 2 GiB. --control gives the struct one field.
"""

import threading
import time
import urllib.request

from harness.case import CONTROL, say, verdict
from harness.greedy import EMPTY_STRUCTS, option_taker
from harness.loopback import OPENER
from harness.net import Net
from harness.signing import Account

net = Net(start=False)
net.edit(0, "threads = 2", "threads = 8")
net.start(0, "prlimit", f"--data={2 << 30}", "--core=0")
assert net.ready(0) == "ready", net.log(0, 3)
contract = Account(net, 20_000).deploy(option_taker(1) if CONTROL else option_taker())
answers: list[object] = []
peak = 0


def ask() -> None:
    request = urllib.request.Request(
        f"{net.api(0)}/v1/contracts/{contract}/view", EMPTY_STRUCTS, {"content-type": "application/json"}
    )
    try:
        answers.append(OPENER.open(request, timeout=120).status)
    except OSError as error:
        answers.append(str(error))


for _ in range(4):
    threading.Thread(target=ask, daemon=True).start()
while len(answers) < 4:
    peak = max(peak, net.megabytes())
    time.sleep(0.02)
time.sleep(1)
say(answers, f"peak {peak} MB; the node: {net.state(0)}")
verdict(not net.alive(0), "four unsigned requests killed the node", "the node answered and lives")
