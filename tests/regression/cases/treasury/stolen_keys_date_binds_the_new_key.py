"""A vote by a lost key, with the greatest date, keeps its member from ever changing her vote.

The contract compares only the dates of one key, so that a thief cannot do this. But `last_cast_ms` gives
the old key's date to the new one, whose first vote so gets the greatest date too. Every later vote ties
with that, and is refused with "vote again to change it". With --control the thief's date is the present.
"""

import json
import time

from harness.addresses import crowd, sheet
from harness.case import CONTROL, third_release, verdict
from harness.net import Net, ballot

net = Net(binary=third_release())
(lost, lost_at), (new, new_at) = net.user(), net.user()
made = net.treasury(sheet([*crowd(3), ("ann", lost_at, 90)]))
treasury = made["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
vote = {"ballot": "agm", "choice": 0, "cast_ms": str(int(time.time() * 1000) if CONTROL else 2**64 - 1)}
net.json("contract", "call", made["ballots"], "cast", json.dumps(vote), key=lost)
net.upgrade()
net.json("treasury", "move", treasury, "ann", new_at)
for choice in ("no", "yes", "yes"):
    net.run(*ballot(treasury, "vote", "agm", choice), key=new)
stands = net.json("treasury", "statement", treasury, "ann")["ballots"][0]["choice"]
verdict(stands != "yes", "her new key cannot change its vote", "her latest vote stands")
