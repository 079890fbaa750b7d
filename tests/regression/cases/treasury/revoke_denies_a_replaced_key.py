"""`revoke` says that a `replace-key` was revoked or has lapsed, when it has been carried out.

Ann proposes a new key for a member, and then learns that the request was a fraud. Bob has approved it
meanwhile. Her `revoke` answers that it "was revoked already, or has lapsed", and that only a ballot's
proposal may have been carried out. The key takes the account over once the delay has passed. `approve` does
not give the result either. With --control the proposal is a `move` to that key, and `revoke` says that it is
too late.
"""

import time

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
member, _ = coop.new_key("member.json")
net.json("claim", coop.invite(1001, "--delay", "5s")["links"][0]["link"], key=member)
coop.do("dividend", 900, "--id", "dividend-2026")
(ann, _), (bob, _), (cat, _) = net.board(coop.at, 3, 2)
fraud, fraud_at = coop.new_key("fraud.json")
proposal = coop.do("move" if CONTROL else "replace-key", 1001, fraud_at, key=ann)["proposal"]
assert coop.do("approve", proposal, key=bob)["decision"] == "done"
revoked = coop.run("revoke", proposal, key=ann)
approved = coop.run("approve", proposal, key=cat)
time.sleep(6)
net.attempt("transfer", fraud_at, 300, "--account", account, key=fraud)
say("the member's account now has", coop.coins(account), "of its 300 coins")
verdict(
    "revoked already, or has lapsed" in revoked.stderr or approved.returncode != 0,
    "a proposal that was carried out is said to be revoked or lapsed",
    "both commands say that it was carried out",
)
