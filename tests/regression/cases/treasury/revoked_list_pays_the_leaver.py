"""A list that is proposed again goes by the register of its revoked upload, and pays a leaver.

The id 1002 has passed to a newcomer, whom the register lacks so far. Ann proposes a list, sees that its row
would go to the leaver, and revokes it. The board enters the newcomer, and both officers run `pay
--latest-holders`. The command takes up the old upload without a word, and the leaver gets the newcomer's
money. With --control Ann also discards the upload.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop()
net, leaver = coop.net, coop.account(1002)
coop.do("import", file("left.csv", "member,shares\n1002,remove\n"), "--changes")
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
refund = (
    file("refund.csv", "member,amount\n1001,40\n1002,60\n"),
    "--id",
    "refund",
    "--rows",
    2,
    "--total",
    100,
)
coop.do("revoke", coop.do("pay", *refund, key=ann)["proposal"], key=ann)
if CONTROL:
    coop.do("discard", "--id", "refund", key=ann)
for officer in ann, bob:
    coop.do("import", file("new.csv", "member,address,shares\n1002,new,10\n"), "--changes", key=officer)
for officer in ann, bob:
    coop.run("pay", *refund, "--latest-holders", key=officer)
say("the leaver has", coop.coins(leaver), "coins, and the newcomer", coop.coins(coop.account(1002)))
verdict(coop.coins(leaver) > 0, "the leaver was paid the newcomer's row", "the leaver was not paid")
