"""A member's earlier vote replaces their latest one, once they have voted from a machine whose clock is
ahead.

After such a vote the command stamps each new one with the recorded time plus 1 ms, so two that are signed
before either is recorded get the same time, and the contract lets an equal time replace. The member votes
`yes` through a follower that goes down before passing it on, and seconds later votes `no` elsewhere. The
follower returns, and the tally says yes. --control casts the first vote with a right clock.
"""

import time

from harness.addresses import sheet
from harness.case import CONTROL, say, sh, verdict
from harness.faults import set_clock, with_clock
from harness.laggard import Laggard

link = Laggard()
net = link.net
key, member = net.user(100)
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(
    "treasury",
    "ballot",
    "open",
    treasury,
    "--id",
    "agm",
    "Sell the hall?",
    "--choice",
    "yes",
    "--choice",
    "no",
    "--choice",
    "abstain",
)
vote = ("treasury", "ballot", "vote", treasury, "--id", "agm")
set_clock(0, 0 if CONTROL else 3600)
sh(*with_clock(0), *net.command(*vote, "abstain", key=key))
time.sleep(2)
held = net.run(*vote, "yes", "--timeout", "4s", key=key, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the vote"
net.kill(1)
link.cut = False
net.run(*vote, "no", key=key)
net.start(1)
say("the follower is back:", net.ready(1))
time.sleep(4)
net.json("treasury", "ballot", "close", treasury, "--id", "agm")
tally = {
    it["choice"]: it["voters"]
    for it in net.json("treasury", "ballot", "tally", treasury, "--id", "agm")["tally"]
}
verdict(tally["no"] != 1, f"the latest vote was no, and the tally is {tally}", "the latest vote stands")
