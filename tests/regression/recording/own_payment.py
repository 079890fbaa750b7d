"""Long calls of rules 6 that spend what their contract has paid to itself, and halt nothing.

A deposit lets the first land. The second is covered by a payout's credit. The third
pays only once it has been frozen, and so fails.
"""

from harness.addresses import crowd, sheet
from harness.case import verdict, wait_for
from harness.net import Net
from harness.own_payment import LONG, PAY_ALL, deploy_payer, settle
from harness.signing import COIN, Account, transfer

net = Net(1)
owner = Account(net, 50 * COIN)
deposited, credited = deploy_payer(owner, PAY_ALL), deploy_payer(owner, PAY_ALL)
treasury = net.treasury(sheet([("payer", credited, 1_000), *crowd(400)]))["treasury"]

ids = owner.send(settle(deposited, 12 * LONG))
wait_for(lambda: net.status(ids[0]) == "running")
owner.send(transfer(deposited, COIN))
net.ended(ids[0])
ids += owner.send(settle(credited, 30 * LONG))
wait_for(lambda: net.status(ids[1]) == "running")
net.json("treasury", "dividend", treasury, 100, "--id", "year")
net.ended(ids[1])
ids += owner.send(settle(deploy_payer(owner, after=PAY_ALL), LONG))
ends = [net.ended(it)["status"] for it in ids]
assert ends == ["succeeded", "succeeded", "failed"], ends
verdict(False, "", "recorded")
