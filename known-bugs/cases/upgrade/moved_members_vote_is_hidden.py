"""After the upgrade a member's statement lacks a vote that is counted, and her waiting vote fails.

Under 0.1.0 two ballots open, ann is moved, and an import adds a member. She votes in one, and her vote in the
other waits behind a tally as the nodes are upgraded. That one fails, "nobody who was a member". Her statement
lists no ballot, though the tally counts her first vote. --control leaves out the import.

Nothing that 0.1.0 recorded tells her from a newcomer, so the vote may be refused as unknown. Once the
officers have linked her, her statement must show the first vote. With --lost she must also be able to cast
the other.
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
net.link_if_unknown(treasury, "ann", "ann", someone("lost"))
if "--lost" in sys.argv:
    is_told = "unknown" in str(failure)
    is_lost = failure and not (
        is_told and net.run(*ballot(treasury, "vote", "waits", "yes"), key=key).returncode == 0
    )
    verdict(is_lost, "her waiting vote failed", "her vote counts, or she is told why not and casts it again")
is_untrue = "nobody who was a member" in str(failure)
is_hidden = "voted" not in net.run("treasury", "statement", treasury, "ann").stdout
net.json(*ballot(treasury, "close", "cast"))
say("the tally is", net.json(*ballot(treasury, "tally", "cast"))["result"])
wrong = f"she is told that she was no member: {is_untrue}; her statement lacks her counted vote: {is_hidden}"
verdict(is_untrue or is_hidden, wrong, "her counted vote is shown, and she is told nothing untrue")
