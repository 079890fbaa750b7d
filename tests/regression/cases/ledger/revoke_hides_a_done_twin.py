"""`revoke` says "revoked" of a `replace-key` that has been carried out, if the command was run twice.

Ann's first run ends as unknown, so she runs it again, and its copy arrives later. Bob approves one of the
two motions, which hands over the account. Ann learns of the fraud, finds the order in `proposals`, and
revokes it. She is told "revoked", with exit 0, and nothing is pending any longer, but the account has that
key. With --control she runs the command once, and is told that it is too late. Under rules 6 the copy fails.
"""

from harness.case import CONTROL, RULES_5, capture, say, verdict, wait_for
from harness.coop import Coop
from harness.laggard import Laggard

link = Laggard()
net, coop = link.net, Coop(net=link.net)
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
replacing = ("replace-key", 1001, coop.new_key("fraud.json")[1])
assert net.reach(net.height(), 1)
if not CONTROL:
    held = coop.run(*replacing, "--timeout", "4s", key=ann, api=link.api_that_cuts())
    assert "is unknown" in held.stderr, "the follower must hold the approval"
net.kill(1)
link.cut = False
proposal = coop.do(*replacing, key=ann)["proposal"]
net.start(1)
if not CONTROL and not RULES_5:
    late = capture(r"\b([0-9a-f]{64})\b", held.stderr)
    wait_for(lambda: net.status(late) == "failed", 20)
wait_for(lambda: len(coop.do("proposals")["proposals"]) == (2 if RULES_5 and not CONTROL else 1), 20)
coop.run("approve", coop.do("proposals")["proposals"][0]["proposal"], key=bob)
revoked = coop.run("revoke", proposal, key=ann)
keys = net.get(f"/v1/accounts/{coop.account(1001)}/keys")["keys"]
say("the account has the keys", keys)
verdict(keys and revoked.returncode == 0, "an order that was carried out was called revoked", "Ann was told")
