"""A member who holds every key cannot thaw their account, and the board takes it over their objection.

The member asks to drop a lost phone's key, and then replaces their own passkey: it adds a new key and drops
itself. The board begins a `replace-key` that they did not ask for, so they object. That also stops their
own removal, so the account is frozen, and one party to the dispute is the key that has gone. It is denied
`end-dispute`, and nobody can refuse the board's second try. With --control they keep their passkey.
"""

from harness.case import CONTROL, until, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
(old, old_at), (new, new_at), (_, lost_at), (_, boards) = map(coop.new_key, ("old", "new", "lost", "board"))
member, route = ("--account", account, "account"), f"/v1/accounts/{account}/keys"
net.json("claim", coop.invite(1001, "--delay", "10s")["links"][0]["link"], key=old)
net.json(*member, "add-key", lost_at, key=old)
net.json(*member, "drop-key", lost_at, key=old)
net.json(*member, "add-key", new_at, key=old)
if not CONTROL:
    net.json(*member, "drop-key", old_at, key=old)
coop.do("replace-key", 1001, boards)
assert net.run(*member, "object", key=new).returncode == 0
for key in new, old:
    net.run(*member, "end-dispute", key=key)
coop.run("replace-key", 1001, boards)
net.run(*member, "object", key=new)
until(lambda: not net.get(route)["waiting"], 30)
verdict(
    net.get(route)["keys"] == [boards] or net.get(route).get("frozen_by"),
    "the member could neither thaw the account nor refuse the board",
    "the account is open, and the member's",
)
