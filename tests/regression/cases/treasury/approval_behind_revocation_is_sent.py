"""`approve` is sent behind a waiting revocation that dooms it, and its rerun calls that "under way".

While a dividend runs, Ann's revocation of her withdrawal waits. Bob's `approve` is sent, though the proposal
will be gone. His `withdraw --id`, which would count, follows that call and sends nothing. With Cat's, two
officers have approved with exit 0, and nothing is paid. --control leaves out Bob's `approve`.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net, shop = Net(block_time="500ms"), someone("shop")
treasury = net.treasury(sheet(crowd(50_000)))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
withdraw = ("treasury", "withdraw", treasury, shop, 7, "--id", "w")
proposal = net.json(*withdraw, key=ann)["proposal"]
net.json("treasury", "dividend", treasury, 100, "--id", "d", key=ann)
net.begin("running", "treasury", "dividend", treasury, 100, "--id", "d", key=bob)
net.begin("waiting", "treasury", "revoke", treasury, proposal, key=ann)
if not CONTROL:
    net.run("treasury", "approve", treasury, proposal, "--wait", "none", key=bob)
net.begin("waiting", *withdraw, key=bob)
net.ended(net.begin("waiting", *withdraw, key=cat))
verdict(not net.balance(shop), "a doomed approval was sent and followed, and nothing is paid", "it is paid")
