"""A vote by a key that 0.1.0 had already retired counts, if it waits across the upgrade.

Ann's key is stolen, and the officer moves her. The thief then votes, behind another ballot's tally. 0.1.0
recorded no time for a move, so the vote passes for one that came before it. With --control the upgrade
comes first, and the vote fails.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, broken, first_release, say, verdict, wait_for
from harness.net import Net, ballot
from harness.signing import COIN, Account, call, sized

net = Net(block_time="500ms", binary=first_release())
thief = Account(net, 1000 * COIN)
made = net.treasury(sheet([("ann", thief.address, 90), *crowd(60_000)]))
treasury = made["treasury"]
if CONTROL:
    net.upgrade()
for id in ("first", "agm"):
    net.json(*ballot(treasury, "open", id, "Agreed?"))
net.json("treasury", "move", treasury, "ann", someone("new key"))
net.json(*ballot(treasury, "close", "first"))
net.begin("running", *ballot(treasury, "tally", "first"))
(vote,) = thief.send(call(made["ballots"], "vote", sized(b"agm") + b"\0"))
wait_for(lambda: net.status(vote) == "waiting", 20, "the vote's wait")
if not CONTROL:
    height = net.get("/v1/status")["confirmed_height"]
    assert net.reach(height)
    if net.status(vote) != "waiting":
        broken("the vote no longer waits")
    net.upgrade()
ended = net.ended(vote)
say("the vote:", ended["status"], ended.get("failure") or "")
assert ended["final"]
net.json(*ballot(treasury, "close", "agm"))
net.run(*ballot(treasury, "tally", "agm"))
verdict(ended["status"] == "succeeded", "the retired key's vote counted", "the retired key's vote failed")
