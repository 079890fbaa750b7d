"""F2764: the board closes a secret ballot after its first vote, and the honest trustees decrypt that vote.

Six members may vote, and the ballot has a quorum of 4. Ada votes first, which everyone can see. The board
closes the ballot at once. The trustees' command decrypts with no stop, although the quorum is missed and so
nothing is decided, and the totals are Ada's vote. With --control all six vote before the close.

Promise: docs/tasks/secret-ballots.md, the trustees "decrypt only the totals". The page admits the gap, and
advises a deadline, which `ballot open --secret` does not demand.

Cause: `trustee decrypt` (crates/cli/src/commands/treasury/trustee.rs) stops for struck votes and new keys,
but knows no least turnout, not even the ballot's own quorum.
"""

import re

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net(block_time="100ms")
members = {it: net.user() for it in ("ada", "ben", "cy", "di", "ed", "flo")}
treasury = net.treasury(sheet([(id, it[1], 1) for id, it in members.items()]))["treasury"]
trustees, meeting = [net.user() for _ in range(2)], (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", *meeting, key=key)
if net.run(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--quorum", 4)).returncode:
    verdict(False, "a secret ballot needs a deadline")
choices = ("no", "yes") * 3 if CONTROL else ("no",)
for (key, _), choice in zip(members.values(), choices, strict=False):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)
net.run(*ballot(treasury, "close", "mill"))
net.run(*ballot(treasury, "tally", "mill"))
for key, _ in trustees:
    net.run("trustee", "decrypt", treasury, "--id", "mill", key=key)
shown = net.run(*ballot(treasury, "show", "mill")).stdout
is_alone = re.search(r"result +no: 1 vote\b", shown) and re.search(r"result +yes: 0 votes", shown)
verdict(is_alone, "the totals are Ada's vote alone", "her vote stays secret")
