"""The board can end a ballot that it sees itself losing, so that the ballot never has a result.

Votes are public. Both members vote no, and the board then withdraws the ballot. With --control it does not.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop(2)
voters = [coop.join(member) for member in (1001, 1002)]
coop.do("ballot open", "--id", "agm", "Keep the board?")
for key, account in voters:
    coop.do("ballot vote", "--id", "agm", "no", "--account", account, key=key)
if not CONTROL:
    coop.run("ballot withdraw", "--id", "agm")
coop.run("ballot close", "--id", "agm")
coop.run("ballot tally", "--id", "agm")
verdict(
    not coop.do("ballot show", "--id", "agm").get("tally"),
    "every member voted, and the ballot has no result",
    "the votes were counted",
)
