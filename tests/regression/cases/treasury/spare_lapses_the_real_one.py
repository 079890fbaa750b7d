"""Cancelling a spare last approval lapses the real one, which waits ahead of it.

While a dividend runs, Bob's and then Cat's approvals of Ann's withdrawal wait. Cat cancels hers. With
--control she leaves it.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict, wait_for
from harness.net import Net
from harness.signing import Account, call, cancel

net, shop = Net(sets=["block_units=250", "max_live=10"]), someone("shop")
treasury = net.treasury(sheet(crowd(2000)))["treasury"]
(ann_key, ann), (bob_key, bob), cat = net.officer(), net.officer(), Account(net, 1_000_000_000)
net.json("treasury", "officers", treasury, ann, bob, cat.address, "--threshold", 2)
proposal = net.json("treasury", "withdraw", treasury, shop, 5, "--id", "rent", key=ann_key)["proposal"]
dividend = ("treasury", "dividend", treasury, 100, "--id", "q1")
net.json(*dividend, key=ann_key)
net.begin("running", *dividend, key=bob_key)
real = net.begin("waiting", "treasury", "approve", treasury, proposal, key=bob_key)
[spare] = cat.send(call(treasury, "approve_on", bytes.fromhex(proposal + net.basis(treasury)["output"])))
wait_for(lambda: net.status(spare) == "waiting")
if not CONTROL:
    cat.send(cancel(0))
net.ended(real)
verdict(not net.balance(shop), "the cancel of a spare approval lapsed the real one", "the withdrawal is paid")
