"""After the upgrade a member's statement lacks a vote that is counted, and her waiting vote fails.

Under 0.1.0 two ballots open, ann is moved, and an import adds a member. She votes in one, and her vote in the
other waits behind a tally as the nodes are upgraded. That one fails, "nobody who was a member". Her statement
lists no ballot, though the tally counts her first vote. --control leaves out the import.

The refusal itself is the price of keeping a newcomer from another's vote. Only --lost counts it as the bug.
"""

import sys

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, first_release, say, verdict
from harness.net import Net, ballot

net, rows = Net(binary=first_release(), block_time="500ms"), crowd(60_000)
key, address = net.user()
treasury = net.treasury(sheet([*rows, ("ann", someone("lost"), 10)]))["treasury"]
for id in "cast", "waits", "other":
    net.json(*ballot(treasury, "open", id, "Merge?"))
net.json(*ballot(treasury, "close", "other"))
net.json("treasury", "move", treasury, "ann", address)
if not CONTROL:
    net.json("treasury", "import", treasury, sheet([*rows, ("ann", address, 10), ("new", someone("new"), 1)]))
net.json(*ballot(treasury, "vote", "cast", "yes"), key=key)
net.begin("running", *ballot(treasury, "tally", "other"))
vote = net.begin("waiting", *ballot(treasury, "vote", "waits", "yes"), key=key)
net.upgrade()
failure = net.ended(vote)["failure"]
if "--lost" in sys.argv:
    verdict(failure, "her waiting vote failed", "her waiting vote counts")
is_untrue = "nobody who was a member" in str(failure)
is_hidden = "voted" not in net.run("treasury", "statement", treasury, "ann").stdout
net.json(*ballot(treasury, "close", "cast"))
say("the tally is", net.json(*ballot(treasury, "tally", "cast"))["result"])
wrong = f"she is told that she was no member: {is_untrue}; her statement lacks her counted vote: {is_hidden}"
verdict(is_untrue or is_hidden, wrong, "her counted vote is shown, and she is told nothing untrue")
