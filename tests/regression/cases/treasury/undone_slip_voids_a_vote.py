"""A member's own vote is dropped by a slip that was undone, and the result changes without a word.

Ada has voted. The treasurer corrects the wrong row, and undoes that as the manual says. Either Ada loses her
key first, and he gives Ben her old address. Or, with --late, he gives her a stranger's address, and notices
only once the ballot has closed. With --move he undoes that in time, by `move`. It is enough that her vote
counts, or that a command refuses or speaks of it. With --control he makes no slip.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net(block_time="100ms")
(adas_key, adas), (bens_key, bens) = net.user(), net.user()
treasury = net.treasury(sheet([("ada", adas, 90), ("ben", bens, 10)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Sell the mill?"))
for key, choice in (adas_key, "yes"), (bens_key, "no"):
    net.json(*ballot(treasury, "vote", "agm", choice), key=key)

close = ballot(treasury, "close", "agm")
slip: tuple[object, ...] = ("treasury", "correct", treasury, "ada", someone("stranger"))
steps: list[tuple[object, ...]]
if CONTROL:
    steps = [close]
elif "--late" in sys.argv:
    steps = [slip, close, ("treasury", "correct", treasury, "ada", adas)]
elif "--move" in sys.argv:
    steps = [slip, ("treasury", "move", treasury, "ada", adas), close]
else:
    net.json("treasury", "rekey", treasury, "ada", someone("ada"))
    slip = ("treasury", "correct", treasury, "ben", adas, "--not-lost")
    steps = [slip, ("treasury", "correct", treasury, "ben", bens), close]
runs = [net.run(*it) for it in steps]
is_told = any(
    "vote" in done.stderr + done.stdout for it, done in zip(steps, runs, strict=True) if it != close
)
tally = [int(it["shares"]) for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]]
verdict(tally != [90, 10] and not is_told, "Ada's vote was dropped in silence", f"the tally is {tally}")
