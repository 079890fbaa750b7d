"""A dispute from end to end, on a chain that has moved from rules 4, for a member with no coins or sponsor.

The thief bars the board, and objects to their own removal. The board must still be able to give the
account to the member's present key. With --control the thief does nothing.
"""

from harness.case import CONTROL, fourth_release, until, verdict
from harness.coop import Coop
from harness.operating import change

coop = Coop(binary=fourth_release())
net, account = coop.net, coop.account(1001)
(own, own_at), (stolen, stolen_at) = coop.new_key("own.json"), coop.new_key("stolen.json")
member, route = ("--account", account, "account"), f"/v1/accounts/{account}/keys"
net.json("claim", coop.invite(1001, "--delay", "8s")["links"][0]["link"], key=own)
net.json(*member, "add-key", stolen_at, key=own)
if not CONTROL:
    coop.do("replace-key", 1001, own_at)
    net.json(*member, "object", key=stolen)
net.upgrade()
assert net.run(*member, "keep-key", stolen_at, key=own).returncode, "rules 4 have no such change"
change(net, [0], "--rules", 5)
assert net.reach(net.height() + 2)
coop.do("take-back", "--sponsor")
net.run(*member, "drop-key", stolen_at, key=own)
if not CONTROL:
    net.run(*member, "object", key=stolen)
    net.run(*member, "withdraw-objection", key=own)
    net.run(*member, "end-dispute", key=stolen)
    net.json("transfer", account, 5)
    theft = net.run("--account", account, "transfer", stolen_at, 1, key=stolen)
    assert not theft.returncode or "frozen" in theft.stderr, "a refusal must give its reason"
    coop.run("replace-key", 1001, own_at)
is_theirs = until(lambda: net.get(route)["keys"] == [own_at], 20)
net.json("transfer", account, 6)
paid = net.run("--account", account, "transfer", own_at, 1, key=own)
assert net.run("audit", "--genesis", net.dir / "genesis.json").returncode == 0
verdict(
    not is_theirs or paid.returncode or net.balance(stolen_at),
    "the member could not shut the thief out",
    "the account is the member's alone",
)
