"""A revoked approval of `replace-key` comes back, and one more officer then hands over the account.

Ann sends it through a follower, which goes down before it passes it on. She runs the command again at another
node, thinks again, and revokes. The follower returns with the first copy. Each run puts a deadline of its own
into the proposal's hash, so the revocation misses that copy. With --control she sends it only once.
"""

from harness.case import CONTROL, say, until, verdict
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
replacing = ("replace-key", 1001, coop.new_key("fraud.json")[1])
assert net.reach(net.height(), 1)
if not CONTROL:
    held = coop.run(*replacing, "--timeout", "4s", key=ann, api=link.api_that_cuts())
    assert "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
coop.do("revoke", coop.do(*replacing, key=ann)["proposal"], key=ann)
assert coop.do("proposals")["proposals"] == []
net.start(1)
say("Ann has revoked, nothing is pending, and the follower is", net.ready(1))
until(lambda: coop.do("proposals")["proposals"], 6)
keys = coop.do(*replacing, key=bob)["keys"]
say("after Bob's approval the account has the keys", keys)
verdict(keys, "a revoked approval handed over a member's account", "the revocation holds")
