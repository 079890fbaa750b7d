"""A late allowance still takes the place of its correction, if that joined a proposal which was open.

Ann proposes an allowance of 1 coin, and Bob one of 500. Cat approves Bob's by mistake, through a follower
that goes down before it passes that on. At another node she sets 1 coin, which is done, by Ann's proposal.
Then the follower returns. With --control Ann proposes after Bob.
"""

from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.coop import COIN, Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(ann, _), (bob, _), (cat, _) = net.board(coop.at, 3, 2)
route = "/v1/guardians/" + net.json("treasury", "show", coop.at)["register"]
proposals = [(ann, 1), (bob, 500)]
for officer, coins in reversed(proposals) if CONTROL else proposals:
    assert coop.do("allowance", coins, key=officer)["decision"] == "pending"
assert net.reach(net.height(), 1)
held = coop.run("allowance", 500, "--timeout", "4s", key=cat, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the approval"
late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
net.kill(1)
link.cut = False
assert coop.do("allowance", 1, key=cat)["decision"] == "done"
net.start(1)
wait_for(lambda: net.status(late) not in (None, "pending"))
say("the late approval has", net.ended(late)["status"])
allowance = int(net.get(route)["allowance"]) / COIN
verdict(allowance != 1, f"the corrected allowance is back, at {allowance} coins", "the correction stands")
