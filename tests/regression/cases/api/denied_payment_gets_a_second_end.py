"""After a state sync, a node gives a denied transaction another final status than the other nodes do.

A member's key drops itself, so its payment is denied in block h, and the key pays the fee. A follower that
was cut off holds a copy, and later syncs past h. A denied transaction uses no nonce, so the follower takes it
for pending, and it goes into a second block as a repeat. The member then pays with their other key, under the
nonce that is still free. `first_repeat` in crates/index/src/snapshot.rs now takes the repeat for the end of a
nonce's loser: it is `final` with another height, cause and fee, and names a winner that came after it.

With --control the follower runs the blocks instead of syncing.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.laggard import Laggard
from harness.membership import Key, Member, cooperative, drop_key
from harness.signing import submit, transfer

gap = f"chain.sync_gap_blocks={1000 if CONTROL else 10}"
link = Laggard(["chain.checkpoint_blocks=4"], [gap, "chain.archive=false"], block_time="200ms")
net, payment = link.net, transfer(someone("shop"), 0)
member, phone = Member(net, cooperative(net, 3), 1), Key(net)
net.json("transfer", phone.address, 1)
net.json("--account", member.account, "account", "add-key", phone.address, key=member.key.file)
assert net.reach(net.height(), 1)

link.cut = True
denied = member.sign(payment, 7, phone)
assert submit(net, 1, [denied])
net.kill(1)
assert len(submit(net, 0, [member.sign(drop_key(phone.address), 6, phone), denied])) == 2
assert net.reach(net.ended(denied[0])["ended_height"] + 40)
link.cut = False
net.start(1)
assert net.ready(1) == "ready"
until(lambda: net.get("/v1/status", 1).get("pending") == 0, 20)

again = member.sign(payment, 7)
assert submit(net, 0, [again])
paid = net.ended(again[0])["ended_height"]
assert net.reach(paid, 1)
say("the other key paid in block", paid)
replies = [net.get(f"/v1/transactions/{denied[0]}", i) for i in (0, 1)]
ends = [(it["ended_height"], it["fee"], it["failure"]["code"]) for it in replies if it.get("final")]
say("the final heights, fees and causes:", *ends)
verdict(len(set(ends)) > 1, "two nodes give one transaction different final statuses", "the nodes agree")
