"""In a stall of finality, a held status says `"stale": true` beside an age of milliseconds and no stale
header.

Two of five producers stop between blocks, so the node is current and in no doubt. A client asks for a payment
with `until=final&max_age_ms=1000`, which must be met or get 503. After the hold of 5 s, `hold_to` in
crates/http/src/freshness.rs judges the freshness from before the hold by the clock from after it. So a
program that reads the body drops a good answer, and one that reads the headers takes it.

With --control the hold lasts one second.
"""

import json
import time
import urllib.error

from harness.case import CONTROL, broken, say, verdict
from harness.loopback import OPENER
from harness.net import Net
from harness.signing import COIN, Account, transfer

net = Net(5, block_time="1s")
payer = Account(net, COIN)
time.sleep(1.7 - time.time() % 1)
net.kill(3, 4)
time.sleep(7)
path = f"/v1/transactions/{payer.send(transfer(payer.address, 1))[0]}?until=final&max_age_ms=1000"
try:
    reply = OPENER.open(f"{net.api(0)}{path}&hold_ms={1000 if CONTROL else 5000}")
except urllib.error.HTTPError as refusal:
    broken(refusal.read())
body, header = json.load(reply), reply.headers.get("Marrowgate-Stale")
say("the body has", {it: body.get(it) for it in ("stale", "age_ms", "status")}, "and the header is", header)
verdict(body.get("stale") or header, "a reply to `max_age_ms` is marked stale", "the reply is current")
