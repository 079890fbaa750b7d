"""With two officers, a late approval of a `replace-key` takes the place of the one that corrected it.

Ann proposes a wrong key. Bob approves it through a follower that goes down before it passes that on. Both
then name the right key, which the manual says takes the place of the first. The follower returns, and the
wrong key gets the account, since only a motion's first approval is asked whether it is late. With --control
Bob's approval reaches the chain in time.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
lost, wrong, right = coop.new_key("lost")[0], coop.new_key("wrong")[1], coop.new_key("right")[1]
net.json("claim", coop.invite(1001, "--delay", "12s")["links"][0]["link"], key=lost)
route = f"/v1/accounts/{coop.account(1001)}/keys"
(ann, _), (bob, _) = net.board(coop.at, 2, 2)


def propose(key: str) -> str:
    return str(coop.do("replace-key", 1001, key, key=ann)["proposal"])


mistake = propose(wrong)
assert net.reach(net.height(), 1)
held = coop.run("approve", mistake, "--timeout", "4s", key=bob, api="" if CONTROL else link.api_that_cuts())
assert CONTROL or "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
assert coop.run("approve", propose(right), key=bob).returncode == 0
assert [it["key"] for it in net.get(route)["waiting"]] == [right]
net.start(1)
say("the key is corrected, and the follower is", net.ready(1))
until(lambda: any(it["key"] == wrong for it in net.get(route)["waiting"]), 6)
wait_for(lambda: not net.get(route)["waiting"])
verdict(
    net.get(route)["keys"] != [right], "the key that was corrected has the account", "the right key has it"
)
