"""`treasury approve` opens a secret ballot under a key that a restart has ended, so its votes are all lost.

One officer proposes a secret ballot. The chain is then restarted with a declared loss, which ends the
meeting's key, but not the proposal. The second officer approves it, the ballot opens, and a member's vote is
taken without a word. Only after the tally do the trustees say that it can never have a result. With --control
the second officer runs `ballot open`, which refuses.

Promise: after such a restart "no ballot opens under that key"
(journal/bugs/copied-trustee-file-decrypts-again.md).

Cause: only `open` in crates/cli/src/commands/treasury/ballot.rs calls `Origin::require_current`. Neither
`approve` (govern.rs) nor `vote` does, and the contract cannot tell.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict, wait_for
from harness.disks import roll_back, snapshot
from harness.net import ballot
from harness.operators import Operators

net = Operators(1)
trustees = [net.user() for _ in range(2)]
treasury = net.treasury(sheet([("ada", trustees[0][1], 1)]))["treasury"]
net.json("treasury", "trustees", "appoint", treasury, "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", treasury, "--id", "agm", key=key)
(ann, _), (bob, _) = net.board(treasury, 2, 2)
opening = ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm")
proposal = net.json(*opening, key=ann)["proposal"]

net.kill(0)
files = snapshot(net, 0)
net.start(0)
assert net.whole(0)
net.payee("someone")
net.kill(0)
roll_back(net, 0, files)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready", net.log(0, 6)
wait_for(lambda: net.get("/v1/chain").get("changes"), what="the restart")
assert [it.get("declares_loss", False) for it in net.get("/v1/chain")["changes"]] == [True]

net.run(*(opening if CONTROL else ("treasury", "approve", treasury, proposal)), key=bob)
has_voted = net.run(*ballot(treasury, "vote", "mill", "yes"), key=trustees[0][0]).returncode == 0
if has_voted:
    for key in ann, bob:
        net.json(*ballot(treasury, "close", "mill"), key=key)
    net.json(*ballot(treasury, "tally", "mill"), key=ann)
    trust = ("--committee", net.get("/v1/chain")["committee"])
    for key, _ in trustees:
        net.run("trustee", "decrypt", treasury, "--id", "mill", *trust, key=key)
verdict(
    has_voted and "tally" not in net.json(*ballot(treasury, "show", "mill")),
    "a ballot opened and took votes, though nobody can ever decrypt it",
    "no vote is taken under the ended key",
)
