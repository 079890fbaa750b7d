"""While a large `take-back --all` awaits approval, no `void` or `replace-key` can be approved or revoked.

Taking back from 257,000 accounts makes over 1,000 proposals, and a node lists only the 1,000 oldest. Ann then
voids a link that has gone astray. The id that she is given is "not pending" to Bob, and his own `void` makes
another hidden proposal. The stranger claims the account. With --control nobody has proposed the take-back.
"""

import time

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop(members=257_000, block_time="100ms")
net = coop.net
coop.do("grant", "0.01", "--id", "welcome")
assert (
    net.attempt(*coop.words("invite", "--url", "https://pay.coop.example", "--expires", "15s")).returncode
    == 0
)
link = coop.invite(1001)["links"][0]["link"]
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
if not CONTROL:
    time.sleep(15)
    coop.run("take-back", "--all", key=ann)
if coop.run("approve", coop.do("void", 1001, key=ann)["proposal"], key=bob).returncode != 0:
    coop.run("void", 1001, key=bob)
claim = net.run("claim", link, key=coop.new_key("stranger.json")[0])
verdict(claim.returncode == 0, "two officers could not void a link", "the link is void")
