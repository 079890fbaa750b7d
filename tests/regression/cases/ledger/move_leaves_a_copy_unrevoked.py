"""An approval of `replace-key` from rules 4 outlives the move, a `revoke` and a change of officers.

Ann sends it through a follower, which goes down before it passes it on, and she runs the command again. The
chain moves to rules 5. Her `revoke` is told that the proposal has lapsed, and sends nothing. The board is
then changed. The follower returns with the first copy, which names no term, and Bob's approval alone hands
over the account. With --control the chain moves before Ann begins.
"""

from harness.case import CONTROL, fourth_release, say, until, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard(binary=fourth_release())
net, coop = link.net, Coop(net=link.net)
net.upgrade()
(ann, ann_at), (bob, bob_at), (cat, _) = net.board(coop.at, 3, 2)
replacing = ("replace-key", 1001, coop.new_key("fraud.json")[1])


def move() -> None:
    net.json("chain", "propose", "--rules", 5, key=net.home(0) / "key.json")
    wait_for(lambda: net.get("/v1/chain").get("rules") == 5)
    assert net.reach(net.height() + 2)


if CONTROL:
    move()
assert net.reach(net.height(), 1)
held = coop.run(*replacing, "--timeout", "4s", key=ann, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
proposal = coop.do(*replacing, key=ann)["proposal"]
if not CONTROL:
    move()
coop.run("revoke", proposal, key=ann)
for officer in bob, cat:
    coop.do("officers", ann_at, bob_at, "--threshold", 2, key=officer)
net.start(1)
say("nothing is pending, and the follower is", net.ready(1))
until(lambda: coop.do("proposals")["proposals"], 6)
keys = coop.do(*replacing, key=bob)["keys"]
verdict(keys, "an approval that was called lapsed handed over an account", "the approval stays void")
