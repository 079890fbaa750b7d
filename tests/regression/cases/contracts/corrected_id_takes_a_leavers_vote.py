"""A leaver loses their vote when a newcomer who has their key gets another id, or leaves.

Ann leaves after a ballot has opened. Her partner Eve joins, and is moved to the household's key, which Ann
left with. Then a slip in Eve's id is corrected, which overwrites the record of who left the key last.
With --rules-5 the key must still vote for Ann, since Eve has no vote in that ballot. From rules 6 on the key
is Eve's alone, so it must be refused, and must vote for Ann once Eve has been corrected to her own.
With --own-key Eve keeps it, and Ann votes with a new one. With --control the id is not corrected.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, RULES_5, verdict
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
if not RULES_5:
    refused = net.run(*ballot(treasury, "vote", "hall", "no"), key=key)
    said = refused.stderr + refused.stdout
    assert refused.returncode and "belongs to nobody who was a member" in said, said
    if "--own-key" in sys.argv:
        key, own = net.user()
        net.json("treasury", "readmit", treasury, "ann", "--shares", 0, "--address", own)
    else:
        net.json("treasury", "correct", treasury, "eev" if CONTROL else "eve", someone("eve"))
voted = net.run(*ballot(treasury, "vote", "hall", "yes"), key=key)
net.json(*ballot(treasury, "close", "hall"))
tally = [int(it["shares"]) for it in net.json(*ballot(treasury, "tally", "hall"))["tally"]]
is_lost = voted.returncode or tally != [100, 0]
verdict(is_lost, "the leaver cannot vote with the key that is hers", "her vote counts")
