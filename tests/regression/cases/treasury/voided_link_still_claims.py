"""A link that the board has voided still claims the account, if its invitation is approved afterwards.

Ann runs `invite`, which prints the links at once, and one of them goes to the wrong person. She runs `void`
for that member. Bob finds both proposals waiting, and happens to approve the `void` first. Both say "done",
and the stranger then claims the account and spends its dividend. With --control Bob approves them in the
other order.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
coop.do("dividend", 900, "--id", "dividend-2026")
(ann, _), (bob, _) = net.board(coop.at, 3, 2)[:2]
invitation = coop.invite(1001, key=ann)
voiding = coop.run("void", 1001, key=ann)
waiting = {it["action"].split()[0]: it["proposal"] for it in coop.do("proposals")["proposals"]}
codes = [voiding.returncode]
for verb in ["invite", "void"] if CONTROL else ["void", "invite"]:
    if verb in waiting:
        codes.append(coop.run("approve", waiting[verb], key=bob).returncode)
stranger, pocket = coop.new_key("stranger.json")
net.run("claim", invitation["links"][0]["link"], key=stranger)
net.run("transfer", pocket, 300, "--account", account, key=stranger)
say("the member has", coop.coins(account), "coins")
verdict(
    not any(codes) and coop.coins(account) < 300,
    "a voided link claimed the account, and took its money",
    "the voided link is dead",
)
