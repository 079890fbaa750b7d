"""A waiting vote counts for another member, with that member's shares, if its key changes hands twice while
it waits.

Ann (1 share) votes "yes" and Bob (1,000 shares) has voted "no". Ann's vote waits behind the tally of an
earlier ballot. Meanwhile a sheet with their two addresses swapped is imported by mistake, and the officer
mends that by moving both to new keys. Ann's vote, which a block held before any of this, then replaces Bob's.
With --control the officer moves both to new keys with no mistaken import before.
"""

import time
from typing import Any

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net

net = Net(1, block_time="400ms", sets=["block_units=2000", "max_live=20"])
(ann_key, ann), (bob_key, bob) = net.user(), net.user()
others = [(f"m{i}", someone(str(i)), 1) for i in range(40_000)]
right, swapped = (
    sheet([("ann", ann, 1), ("bob", bob, 1000), *others]),
    sheet([("ann", bob, 1), ("bob", ann, 1000), *others]),
)
treasury = net.treasury(right)["treasury"]


def ballot(*words: object, **options: Any) -> Any:
    return net.json("treasury", "ballot", words[0], treasury, *words[1:], **options)


ballot("open", "--id", "first", "An earlier question")
ballot("close", "--id", "first")
ballot("open", "--id", "second", "Sell the mill?")
ballot("vote", "--id", "second", "no", key=bob_key)
ballot("tally", "--id", "first", "--wait", "none")
time.sleep(1.2)
vote = ballot("vote", "--id", "second", "yes", "--wait", "none", key=ann_key)["id"]
time.sleep(1.2)
say("Ann's vote is", net.status(vote))
if not CONTROL:
    net.run("treasury", "import", treasury, swapped, "--yes")
for name in ("bob", "ann"):
    net.json("treasury", "move", treasury, name, someone(f"new key of {name}"))
say("both have new keys, and Ann's vote is", net.status(vote))
assert net.status(vote) == "waiting", "the tally ended too soon"
until(lambda: net.status(vote) != "waiting", 120)
say("Ann's vote has", net.status(vote))
ballot("close", "--id", "second")
result = {it["choice"]: int(it["shares"]) for it in ballot("tally", "--id", "second")["tally"]}
wrong = result != {"yes": 1, "no": 1000}
verdict(wrong, f"Ann (1 share) voted yes and Bob (1000) no, and the tally is {result}")
