"""Through a gateway, a key that already opens one account cannot claim a second.

A member has set MARROWGATE_KEY and MARROWGATE_ACCOUNT as the member's guide says, and is then invited for a
second membership, such as their firm's. `claim` fails with "the gateway answers a member only about their own
account". At a node it works. The promise is that a member's commands work through a gateway, and `sign_in`
says that "if several keys are given, each is tried".

`Client::with_pass` (crates/client/src/pass.rs) keeps the first pass that is admitted, whichever account a
request is about, and `Refusal::not_own` does not ask for another. With --control the command names no
account.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.gateways import Gateway

coop = Coop()
net, (key, first) = coop.net, coop.join(1001)
gateway, link = Gateway(net, coop.at, net.api(0)), coop.invite(1002)["links"][0]["link"]
done = net.run("claim", link, *["--account", first] * (not CONTROL), key=key, api=gateway.url)
verdict("only about their own" in done.stderr, "the invitation could not be used", "it was claimed")
