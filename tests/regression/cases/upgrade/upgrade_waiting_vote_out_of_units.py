"""A timely vote that waits across the upgrade runs out of units, and the ballot's result flips.

0.1.0 prepays 150 units for a vote, which was always enough for its contract. The upgrade swaps in a contract
that needs more for a member whose id was once corrected. No key was retired, so this is not the documented
loss. Her id is her name, in Cyrillic. The same vote fails if it is sent after the upgrade with the commands
of 0.1.0. --control leaves the member's id uncorrected.
"""

import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, until, verdict
from harness.operators import Operators

net = Operators(1, binary=first_release())
(ann, ann_at), (bob, bob_at) = net.user(), net.user()
rest = [("bob@example.org", bob_at, 10)] + [(f"m{i}@example.org", someone(f"m{i}"), 1) for i in range(40_000)]
typo, right = "Александра Константиновна Петрва", "Александра Константиновна Петрова"
treasury = net.treasury(sheet([(right if CONTROL else typo, ann_at, 90), *rest]))["treasury"]
for id in ("earlier", "agm-2027"):
    net.json("treasury", "ballot", "open", treasury, "--id", id, "Approve?")
net.json("treasury", "import", treasury, sheet([(right, ann_at, 90), *rest]))
net.json("treasury", "ballot", "vote", treasury, "--id", "earlier", "yes", key=ann)
net.json("treasury", "ballot", "vote", treasury, "--id", "agm-2027", "no", key=bob)
net.json("treasury", "ballot", "close", treasury, "--id", "earlier")
net.json("treasury", "ballot", "tally", treasury, "--id", "earlier", "--wait", "none")
assert until(lambda: net.get("/v1/computations")["computations"], 10)
vote = net.json("treasury", "ballot", "vote", treasury, "--id", "agm-2027", "yes", "--wait", "none", key=ann)[
    "id"
]
assert until(lambda: net.get(f"/v1/transactions/{vote}").get("status") == "waiting", 5)
time.sleep(0.4)
net.upgrade()
until(lambda: net.get(f"/v1/transactions/{vote}").get("status") in ("failed", "succeeded"), 30)
if "it is unknown for whom" in net.run("status", vote).stdout and not CONTROL:
    # 0.1.0 recorded too little of a corrected id. The vote had the units to find that out, and to say so.
    net.json("treasury", "link", treasury, right, ann_at, "--old-id", typo)
    net.json("treasury", "ballot", "vote", treasury, "--id", "agm-2027", "yes", key=ann)
net.json("treasury", "ballot", "close", treasury, "--id", "agm-2027")
tally = {
    it["choice"]: int(it["shares"])
    for it in net.json("treasury", "ballot", "tally", treasury, "--id", "agm-2027")["tally"]
}
verdict(tally != {"yes": 90, "no": 10}, f"the vote of 90 shares was lost: {tally}", "it counted")
