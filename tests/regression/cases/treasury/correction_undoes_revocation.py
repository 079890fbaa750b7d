"""An officer's corrected payment takes the nonce of their own revocation, and the wrong amount is paid.

Ann approves "rent" for 100 where 10 was meant. She revokes it with `--wait none`, and at once approves
"rent" for 10, through another node. Both commands exit 0, and the second says nothing of the first. But
both took the next nonce of the sequence that the id fixes, so one is void. If that is the revocation, Bob
alone pays the 100. --control gives the correction another id.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, shop = Net(4, block_time="1s"), someone("shop")
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 3, 2)[:2]
for turn in range(12):
    id = f"rent-{turn}"
    wrong = net.json("treasury", "withdraw", treasury, shop, 100, "--id", id, key=ann)["proposal"]
    revocation = net.json("treasury", "revoke", treasury, wrong, "--wait", "none", key=ann)["id"]
    words = ("treasury", "withdraw", treasury, shop, 10, "--id", id + "b" * CONTROL)
    corrected = net.attempt(*words, key=ann, api=net.api(1 + turn % 3)).returncode
    say("the correction exits", corrected, "and the revocation has", net.ended(revocation)["status"])
    net.attempt("treasury", "approve", treasury, wrong, key=bob)
    if net.balance(shop):
        break
say("the shop has", net.balance(shop) / 1e6)
verdict(net.balance(shop), "the approval that Ann revoked paid 100", "every revocation held")
