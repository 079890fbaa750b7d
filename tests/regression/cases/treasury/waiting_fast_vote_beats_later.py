"""A vote from a fast clock that still waits beats the member's later vote from a right clock.

A tally locks the ballots. The member votes "yes" on a device whose clock is fast, which dates the vote two
slots ahead, and then "no" on another. The command dates that only past a vote that *stands*, and none does.
So the later vote fails when the lock lifts. --control leaves out the tally.
"""

import subprocess

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, verdict
from harness.net import Net, ballot

net = Net(block_time="2s")
key, address = net.user()
treasury = net.treasury(sheet([("me", address, 5), *crowd(30_000)]))["treasury"]
for id in ("agm", "old"):
    net.json(*ballot(treasury, "open", id, "Which?"))
net.json(*ballot(treasury, "close", "old"))
if not CONTROL:
    net.begin("running", *ballot(treasury, "tally", "old"))
first = net.command(*ballot(treasury, "vote", "agm", "yes", "--wait", "none"), key=key)
subprocess.run(["faketime", "-f", "+1h", *first], check=True, capture_output=True)
later = net.ended(net.json(*ballot(treasury, "vote", "agm", "no", "--wait", "none"), key=key)["id"])
say("the later vote has", later["status"])
stands = net.json("treasury", "statement", treasury, "me")["ballots"][0]["choice"]
verdict(stands != "no", "the earlier vote stands", "the later vote stands")
