"""A correction that begins before a ballot's deadline and lands after it strikes out a vote.

Bob votes yes with 100 shares, and Ada no with 10. Shortly before the deadline the board begins a long
correction, with Bob's row in it. His key is still his when the ballot ends, so "yes" must win. On rules 6 the
command must refuse. With --control the correction begins after the deadline.

Promise: docs/reference/treasury.md, "When a change takes effect".
"""

import time

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, RULES_6, verdict
from harness.net import Net, ballot

net = Net(block_time="500ms", sets=["block_units=250", "max_live=2"])
(ada, ada_at), (bob, bob_at), others = net.user(), net.user(), crowd(60)
treasury = net.treasury(sheet([("ada", ada_at, 10), ("bob", bob_at, 100), *others]))["treasury"]
deadline = int(time.time()) + 30
closes = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--closes", closes))
for key, choice in (bob, "yes"), (ada, "no"):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)

time.sleep(max(0, deadline + (2 if CONTROL else -12) - time.time()))
pairs = [word for id in ("bob", *(it[0] for it in others)) for word in (id, someone(id))]
corrected = net.run("treasury", "correct", treasury, *pairs)
if RULES_6 and corrected.returncode:
    assert "may end while this correction runs" in corrected.stderr
    time.sleep(max(0, deadline + 2 - time.time()))
else:
    assert corrected.returncode == 0 and time.time() > deadline + 3, "the correction ended too soon"
net.json(*ballot(treasury, "tally", "mill"))
verdict(
    net.json(*ballot(treasury, "show", "mill"))["chosen"] != ["yes"],
    "a correction that landed after the deadline has turned the result",
    "the result is that of the deadline",
)
