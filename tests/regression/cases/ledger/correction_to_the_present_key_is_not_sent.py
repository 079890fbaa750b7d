"""A `replace-key` that is to undo a mistaken one sends nothing, and the mistaken key then gets the account.

The only officer names the wrong member, through a follower that goes down before it passes that on. To undo
it she names that member's own key at another node, since a later `replace-key` overtakes an earlier one. The
command says that this was done before, and sends nothing. Then the follower returns. With --control the
mistake reaches the chain in time, and the same correction works.
"""

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(own, own_at), (_, wrong) = map(coop.new_key, ("own", "wrong"))
net.json("claim", coop.invite(1001, "--delay", "12s")["links"][0]["link"], key=own)
route = f"/v1/accounts/{coop.account(1001)}/keys"
assert net.reach(net.height(), 1)
first = coop.run("replace-key", 1001, wrong, "--timeout", "4s", api="" if CONTROL else link.api_that_cuts())
assert CONTROL or "is unknown" in first.stderr, "the follower must hold the order"
net.kill(1)
link.cut = False
assert coop.run("replace-key", 1001, own_at).returncode == 0
net.start(1)
say("the mistake is undone, and the follower is", net.ready(1))
until(lambda: any(it["key"] == wrong for it in net.get(route)["waiting"]), 6)
wait_for(lambda: not net.get(route)["waiting"])
verdict(net.get(route)["keys"] != [own_at], "the mistaken key has the account", "the member has it")
