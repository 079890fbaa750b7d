"""A correction that lands after a ballot was closed strikes out a vote, and turns the result.

Bob votes yes with his own key and 100 shares, and Ada no with 10. The board begins a long correction of 1,500
rows, Bob's among them, and closes the ballot while that runs. Until then nothing shows the correction, so Bob
cannot vote again, and the ballot has ended with "yes" ahead. The correction then lands, and the tally gives
"no". Had the board tallied first, or cancelled the correction, it would have been "yes": so it chooses the
result after the end. With --control the correction begins after the close.

Promise: a vote counts if its key is the member's when the ballot ends, and no correction changes a ballot
that has ended (reference/treasury.md). A long call's writes appear only in the block of its last step.

Cause: `restate` (contracts/register/src/owners.rs) dates a denial by `context().time_ms`, which is when the
long call began. `votes::is_disowned` (contracts/ballots/src/votes.rs) compares that with the ballot's end.
"""

from subprocess import DEVNULL

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, RULES_6, spawn, verdict, wait_for
from harness.net import Net, ballot

net = Net()
(ada, ada_at), (bob, bob_at), others = net.user(), net.user(), crowd(1499)
made = net.treasury(sheet([("ada", ada_at, 10), ("bob", bob_at, 100), *others]))
treasury, register = made["treasury"], f"/v1/accounts/{made['register']}?at=confirmed"
net.json(*ballot(treasury, "open", "mill", "Sell the mill?"))
for key, choice in (bob, "yes"), (ada, "no"):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)
if CONTROL:
    net.json(*ballot(treasury, "close", "mill"))

pairs = [word for id in ("bob", *(it[0] for it in others)) for word in (id, someone(id))]
correction = spawn(*net.command("treasury", "correct", treasury, *pairs), stdout=DEVNULL, stderr=DEVNULL)
wait_for(lambda: net.get(register).get("locked"), 60, "the correction's start")
net.json(*ballot(treasury, "close", "mill"))
if RULES_6 and not CONTROL:
    verdict(
        net.get(register)["locked"],
        "a correction that landed after the close has turned the result",
        "it waited",
    )
assert net.get(register)["locked"]
assert net.json("treasury", "statement", treasury, "bob")["address"] == bob_at
assert correction.wait(120) == 0

net.run(*ballot(treasury, "tally", "mill"))
verdict(
    net.json(*ballot(treasury, "show", "mill"))["chosen"] != ["yes"],
    "a correction that landed after the close has turned the result",
    "the result is that of the close",
)
