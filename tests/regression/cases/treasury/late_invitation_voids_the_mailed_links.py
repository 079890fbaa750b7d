"""A late copy of an `invite` that failed voids every link that the treasurer has mailed since.

The only officer invites all members through a follower, which goes down before it passes that on. She runs
the command again at another node, and mails its links. The follower returns with the first invitation, which
is dated by its arrival, and so voids them all. With --control she invites once.
"""

from harness.case import CONTROL, say, until, verdict
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
site = ("--url", "https://pay.coop.example")
assert net.reach(net.height(), 1)
if not CONTROL:
    held = coop.run("invite", *site, "--timeout", "4s", api=link.api_that_cuts())
    assert "is unknown" in held.stderr, "the follower must hold the invitation"
net.kill(1)
link.cut = False
mailed = coop.do("invite", *site)
path = f"/v1/accounts/{coop.account(1001)}/keys?inviter={mailed['batch']}"
assert not net.get(path)["denial"]
net.start(1)
say("the links are mailed, and the follower is", net.ready(1))
until(lambda: net.get(path)["denial"], 6)
claimed = net.run("claim", mailed["links"][0]["link"], key=coop.new_key("member.json")[0])
verdict(claimed.returncode, "an earlier invitation voided the latest links", "the latest links work")
