"""A stolen key's vote stands, and the member's later one from a new account fails.

A tally locks the ballots, and a thief votes "no" with a member's key. The board moves the member to a new
account, from which they vote "yes". When the lock lifts, their vote is refused, because the ballots tell keys
apart by their first 8 bytes, which all of a treasury's accounts share. With --control the member moves to a
key of their own.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop(members=60_000, block_time="1s")
net = coop.net
thief, old = coop.join(1001, "stolen")
key, address = net.user()
for id in "agm", "old":
    coop.do("ballot open", "--id", id, "Which?")
coop.do("ballot close", "--id", "old")
net.begin("running", *coop.words("ballot tally", "--id", "old"))
first = net.begin("waiting", *coop.words("ballot vote", "--id", "agm", "no", "--account", old), key=thief)
coop.do("move", 1001, address if CONTROL else "new")
as_member: tuple[str, ...] = ()
if not CONTROL:
    key, address = coop.join(1001)
    as_member = ("--account", address)
assert net.status(first) == "waiting"
coop.run("ballot vote", "--id", "agm", "yes", *as_member, key=key)
stands = coop.do("statement", 1001)["ballots"][0]["choice"]
say("the vote that stands is", stands)
verdict(stands != "yes", "the old key's vote stands", "the new key's vote stands")
