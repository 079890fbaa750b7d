"""The move to rules 5 gives a dropped key back, and it spends the member's money.

Under rules 4, the removal of a stolen key falls due in one halt, and its moved deadline in a second. Those
rules count only the first, so a final block shows the key as gone, and it is denied. Nothing has written that
down. Rules 5 work the deadline out again, with both halts. With --control the chain stays on rules 4.
"""

import time

from harness.case import CONTROL, fourth_release, say, verdict, wait_for
from harness.coop import Coop
from harness.operating import change

coop = Coop(binary=fourth_release())
net, account = coop.net, coop.account(1001)
(own, own_at), (stolen, stolen_at) = coop.new_key("own.json"), coop.new_key("stolen.json")
member, route = ("--account", account, "account"), f"/v1/accounts/{account}/keys"
net.json("claim", coop.invite(1001, "--delay", "30s")["links"][0]["link"], key=own)
net.json(*member, "add-key", stolen_at, key=own)
net.json(*member, "drop-key", stolen_at, key=own)
for _ in range(2):
    net.stop()
    time.sleep(31)
    net.upgrade()
wait_for(lambda: net.get(route)["keys"] == [own_at], 2, "the removal")
say("the stolen key is gone as of final block", net.get(route)["height"])
net.json("transfer", account, 5)
if not CONTROL:
    change(net, [0], "--rules", 5)
theft = net.run("--account", account, "transfer", stolen_at, 5, key=stolen)
verdict(not theft.returncode, "a key that had been dropped took the money", "the dropped key is denied")
