"""A follower whose volume is rolled back to a snapshot serves a lower final height, and a balance without a
final payment.

Its old bytes are written into the same files, as a snapshot's are, and its producer is down when it starts. A
node with a restored disk answers reads with 503, but this one answers 200, marked only as stale. With
--control the disk is left as it is.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.disks import roll_back, snapshot
from harness.loopback import http
from harness.net import Net

net, payee = Net(1, 1), someone("payee")
wait_for(lambda: net.height(1) > 5)
net.kill(1)
files = snapshot(net, 1)
net.start(1)
net.ready(1)
net.json("transfer", payee, 5)
wait_for(lambda: net.get(f"/v1/accounts/{payee}", 1).get("balance") == "5000000")
shown = net.height(1)
net.kill(1)
net.kill(0)
if not CONTROL:
    roll_back(net, 1, files)
net.start(1)
answers = []
for _ in range(40):
    time.sleep(0.25)
    answers.append(http(f"{net.api(1)}/v1/accounts/{payee}"))
old = [reply for status, reply in answers if status == 200 and reply["balance"] == "0"]
say(f"it had shown final height {shown}; it now answers", (old or answers)[-1])
verdict(
    bool(old),
    f"the restored follower served final height {old and old[-1]['height']} after {shown}",
    "it served nothing older",
)
