"""An approval of `replace-key` outlives a change of officers, though every approval should lapse with that.

Ann approves a withdrawal, and a new key for a member. The board is then replaced by Ann, Dan and Eve. The
withdrawal has lapsed, but Dan's approval alone gives the member's account and its money to that key. The same
holds for `invite`, `void`, `allowance` and `take-back`. With --control Ann revokes her approval first.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
coop.do("dividend", 900, "--id", "dividend-2026")
(ann, ann_at), (bob, _), (cat, _) = net.board(coop.at, 3, 2)
(dan, dan_at), (_eve, eve_at) = net.officer(), net.officer()
other, other_at = coop.new_key("other.json")
coop.do("withdraw", other_at, 5, "--id", "rent", key=ann)
proposal = coop.do("replace-key", 1001, other_at, key=ann)["proposal"]
if CONTROL:
    coop.do("revoke", proposal, key=ann)
for officer in bob, cat:
    coop.do("officers", ann_at, dan_at, eve_at, "--threshold", 2, key=officer)
coop.run("proposals")
assert coop.do("withdraw", other_at, 5, "--id", "rent", key=dan)["decision"] == "pending"
coop.run("replace-key", 1001, other_at, key=dan)
net.attempt("transfer", other_at, 300, "--account", account, key=other)
say("the member has", coop.coins(account), "coins")
verdict(
    coop.coins(account) < 300,
    "one officer of the new board handed over a member's account",
    "the new board needs two approvals of its own",
)
