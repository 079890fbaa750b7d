"""A stolen key still spends after the date that the API gives for its removal.

A member asks to drop two keys, 4 s apart. A halt covers the first deadline and moves it, but ends before the
second. Changes settle in order, so the second waits for the first. With --control the member asks to drop
only the stolen key.
"""

import signal
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
(own, own_at), (_, lost_at), (stolen, stolen_at) = map(coop.new_key, ("own", "lost", "stolen"))
member, route = ("--account", account, "account"), f"/v1/accounts/{account}/keys"
net.json("claim", coop.invite(1001, "--delay", "20s")["links"][0]["link"], key=own)
net.json("transfer", account, 5)
for added in lost_at, stolen_at:
    net.json(*member, "add-key", added, key=own)
if not CONTROL:
    net.json(*member, "drop-key", lost_at, key=own)
time.sleep(4)
due = net.json(*member, "drop-key", stolen_at, key=own)["waiting_changes"][-1]["due"]
net.signal(signal.SIGSTOP, 0)
time.sleep(due / 1000 - 3 - time.time())
net.signal(signal.SIGCONT, 0)
wait_for(lambda: net.block(net.height())[1]["time"] > due)
assert all(it["due"] == due for it in net.get(route)["waiting"] if it["key"] == stolen_at), "it was moved"
say("a final block is later than the stolen key's removal")
theft = net.run("--account", account, "transfer", stolen_at, 5, key=stolen)
verdict(not theft.returncode, "the key spent after its removal was due", "the key went when it was due")
