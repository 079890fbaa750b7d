"""A frozen account's refusal tells its member to do what a frozen account refuses.

It says "withdraw the objection with each of those keys". But `account withdraw-objection` is denied with the
same words, since `end-dispute` has taken its place. With --control the member runs `end-dispute` anyway.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
net, (phone, account), (tablet, tablet_at) = coop.net, coop.join(1001), coop.new_key("tablet.json")
member = ("--account", account, "account")
net.json(*member, "add-key", tablet_at, key=phone)
net.json(*member, "drop-key", tablet_at, key=phone)
net.json(*member, "object", key=tablet)
advice = net.run("--account", account, "transfer", net.address(), 0, key=phone).stderr
assert "frozen" in advice
verb = "withdraw-objection" if "withdraw the objection" in advice and not CONTROL else "end-dispute"
for key in phone, tablet:
    net.run(*member, verb, key=key)
is_frozen = net.get(f"/v1/accounts/{account}/keys")["frozen_by"]
verdict(is_frozen, "the advice leaves the account frozen", "the account has thawed")
