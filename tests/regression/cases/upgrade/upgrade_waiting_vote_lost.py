"""A vote that a final block held in time is lost in the upgrade, if 0.1.0 moved its member while it waited.

Another ballot's tally locks the contract. The member's vote is parked, and the officer then moves the member
to a new address. A vote that a block held before the move still counts, but after the upgrade it fails, and
the tally has the other result. With --control the upgrade comes first, and the vote counts.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, broken, first_release, say, verdict
from harness.net import Net, ballot

net = Net(block_time="500ms", binary=first_release())
(big, at), (small, other) = net.user(), net.user()
treasury = net.treasury(sheet([("big", at, 90), ("small", other, 10), *crowd(60_000)]))["treasury"]
if CONTROL:
    net.upgrade()
for id in ("first", "agm"):
    net.json(*ballot(treasury, "open", id, "Agreed?"))
net.json(*ballot(treasury, "vote", "agm", "no"), key=small)
net.json(*ballot(treasury, "close", "first"))
net.begin("running", *ballot(treasury, "tally", "first"))
vote = net.begin("waiting", *ballot(treasury, "vote", "agm", "yes"), key=big)
net.json("treasury", "move", treasury, "big", someone("new key"))
if net.status(vote) != "waiting":
    broken("the vote no longer waits")
if not CONTROL:
    net.upgrade()
ended = net.ended(vote)
say("the vote:", ended["status"], ended.get("failure") or "")
net.json(*ballot(treasury, "close", "agm"))
net.run(*ballot(treasury, "tally", "agm"))
verdict(
    ended["status"] != "succeeded",
    "a vote that a final block held before the move was not counted",
    "the vote counted",
)
