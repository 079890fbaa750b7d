"""A vote by a key that the board has corrected away still counts, if the ballot opened while the correction
ran.

An import has put Eve's key into Bob's row, and 1,499 other rows are wrong too. The board corrects them all,
which is a long call. Meanwhile it approves a ballot, and Eve votes yes with Bob's 100 shares. The correction
lands well before the ballot is closed, and Bob's `standing` then shows no vote. But the tally counts Eve's,
with nothing struck out, so "yes" beats Ada's no. With --control the ballot is opened just before the
correction begins.

Promise: a vote "must be cast with a key that is theirs when the ballot ends. If the board corrects that
before the end, her vote no longer counts as his, and the result counts it as `struck`"
(reference/treasury.md).

Cause: `restate` (contracts/register/src/owners.rs) files a denial under `context().height`, which is where
the long call began. `votes::denied_since` (contracts/ballots/src/votes.rs) visits only those from the
ballot's opening on, so `drop_denied` never sees one that began earlier and landed later.
"""

import json
from subprocess import DEVNULL

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, RULES_6, say, spawn, verdict, wait_for
from harness.net import Net, ballot

net = Net()
(ada, ada_at), (eve, eve_at), others = net.user(), net.user(), crowd(1499)
made = net.treasury(sheet([("ada", ada_at, 10), ("bob", eve_at, 100), *others]))
treasury, register = made["treasury"], f"/v1/accounts/{made['register']}?at=confirmed"
clerk, clerks = net.officer()
net.json("treasury", "appoint", treasury, clerks, "--clerk")
proposal = net.json(*ballot(treasury, "open", "mill", "Sell the mill?"), key=clerk)["proposal"]
opening = ("treasury", "approve", treasury, proposal, "--wait", "confirmed")
if CONTROL:
    net.json(*opening)

pairs = [word for id in ("bob", *(it[0] for it in others)) for word in (id, someone(id))]
correction = spawn(*net.command("treasury", "correct", treasury, *pairs), stdout=DEVNULL, stderr=DEVNULL)
wait_for(lambda: net.get(register).get("locked"), 60, "the correction's start")
if not CONTROL:
    net.json(*opening)
voted = net.run(*ballot(treasury, "vote", "mill", "yes", "--wait", "confirmed"), key=eve)
# On rules 6 the approval has waited for the correction.
assert RULES_6 or voted.returncode == 0
assert correction.wait(120) == 0
net.json(*ballot(treasury, "vote", "mill", "no"), key=ada)

asked = json.dumps({"ballot": "mill", "who": {"Id": "bob"}})
standing = net.json("contract", "view", made["ballots"], "standing", asked)["result"]
say("Bob's vote, before the ballot is closed:", standing["choice"])
net.json(*ballot(treasury, "close", "mill"))
net.run(*ballot(treasury, "tally", "mill"))
verdict(
    net.json(*ballot(treasury, "show", "mill"))["chosen"] != ["no"],
    "Eve's vote counts as Bob's, though the board corrected that before the ballot ended",
    "her vote is struck out",
)
