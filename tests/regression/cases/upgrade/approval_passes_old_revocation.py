"""After an upgrade from 0.1.0 in mid-payout, a withdrawal is paid with an approval that was revoked first.

While a dividend runs under 0.1.0, Ann revokes her approval of a withdrawal, and a final block holds that
call. After the upgrade Bob runs `withdraw --id`. His call joins the board's lane, and hers has stayed in the
plain one. So his passes hers, counts her approval, and pays. With --control the old release is 0.2.0.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, first_release, say, second_release, verdict, wait_for
from harness.net import Net

net, shop = Net(block_time="500ms", binary=second_release() if CONTROL else first_release()), someone("shop")
treasury = net.treasury(sheet(crowd(50_000)))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 3, 2)[:2]
withdraw = ("treasury", "withdraw", treasury, shop, 700, "--id", "w")
proposal = net.json(*withdraw, key=ann)["proposal"]
net.json("treasury", "dividend", treasury, 100, "--id", "d", key=ann)
net.begin("running", "treasury", "dividend", treasury, 100, "--id", "d", key=bob)
revocation = net.begin("waiting", "treasury", "revoke", treasury, proposal, key=ann)
held = net.height()
wait_for(lambda: net.height() > held + 1)
net.upgrade()
assert net.status(revocation) == "waiting"
net.run(*withdraw, key=bob)
say("the revocation:", net.ended(revocation)["failure"])
verdict(net.balance(shop), "a later approval passed the revocation, and paid", "the revocation came first")
