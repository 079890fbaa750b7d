"""A late copy of a `replace-key` takes the place of the one that corrected it, and its key gets the account.

The only officer names a wrong key, through a follower that goes down before it passes that on. She names the
right key at another node, which the manual says takes the place of the first. Then the follower returns. With
--control the first reaches the chain in time.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(lost, lost_at), (_, wrong), (_, right) = map(coop.new_key, ("lost", "wrong", "right"))
net.json("claim", coop.invite(1001, "--delay", "8s")["links"][0]["link"], key=lost)
route = f"/v1/accounts/{coop.account(1001)}/keys"
assert net.reach(net.height(), 1)
first = coop.run("replace-key", 1001, wrong, "--timeout", "4s", api="" if CONTROL else link.api_that_cuts())
assert CONTROL or "is unknown" in first.stderr, "the follower must hold the order"
net.kill(1)
link.cut = False
coop.do("replace-key", 1001, right)
net.start(1)
say("the key is corrected, and the follower is", net.ready(1))
until(lambda: any(it["key"] == wrong for it in net.get(route)["waiting"]), 6)
wait_for(lambda: not net.get(route)["waiting"])
verdict(
    net.get(route)["keys"] != [right], "the key that was corrected has the account", "the right key has it"
)
