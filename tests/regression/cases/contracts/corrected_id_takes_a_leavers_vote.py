"""A leaver loses their vote when a newcomer who has their key gets another id, or leaves.

Ann leaves after a ballot has opened. Her partner Eve joins, and is moved to the household's key, which Ann
left with. Eve has no vote in that ballot, so the key still votes for Ann. Then a slip in Eve's id is
corrected. That overwrites the record of who left the key last, and Ann's vote is refused.
With --control the id is not corrected.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net()
key, household = net.user()
bob = ("bob", someone("bob"), 1)
treasury = net.treasury(sheet([("ann", household, 100), bob]))["treasury"]
net.json(*ballot(treasury, "open", "hall", "Build the hall?"))
net.json("treasury", "import", treasury, sheet([bob]), "--yes")
net.json("treasury", "import", treasury, sheet([bob, ("eev", someone("eve"), 1)]), "--yes")
net.json("treasury", "correct", treasury, "eev", household)
if not CONTROL:
    net.json("treasury", "rename", treasury, "eev", "eve")
voted = net.run(*ballot(treasury, "vote", "hall", "yes"), key=key)
verdict(voted.returncode, "the leaver cannot vote with the key that she left with", "she votes")
