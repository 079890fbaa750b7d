"""`take-back` empties the account of a member whose new link still works.

A member's first link has expired, and Ann proposes to take the money back. The member turns up, and the board
invites them again. Bob then approves what is still waiting, and the member claims an empty account. With
--batch the second invitation is instead voided as a batch before the `take-back`, which must then wait for
its expiry too. With --control the second invitation comes before the proposal, which is refused.
"""

import sys
import time

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account, is_batch = coop.net, coop.account(1001), "--batch" in sys.argv
coop.invite(1001, "--expires", "3s")
coop.do("dividend", 900, "--id", "dividend-2026")
(ann, _), (bob, _), (cat, _) = net.board(coop.at, 3, 2)
time.sleep(3)
if not CONTROL and not is_batch:
    coop.run("take-back", 1001, key=ann)
invitation = coop.invite(1001, key=cat)
assert coop.do("approve", invitation["proposal"], key=ann)["decision"] == "done"
if is_batch:
    for officer in ann, bob:
        coop.do("void", *([1001] if CONTROL else ["--batch", invitation["batch"]]), key=officer)
if CONTROL or is_batch:
    coop.run("take-back", 1001, key=ann)
for it in coop.do("proposals")["proposals"]:
    coop.run("approve", it["proposal"], key=bob)
say("the second link expires at", invitation["expires"], "and the account has", coop.coins(account), "coins")
verdict(
    coop.coins(account) < 300,
    "the money was taken back before the member's last link had expired",
    "the money stays until the last link has expired",
)
