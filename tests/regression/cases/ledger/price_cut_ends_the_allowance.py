"""A cut in the price uses up a member's allowance for the rest of its 30 days.

The default allowance is "20,000 units in 30 days". A member with no coins claims their account, which takes
well under 100 units, and sends some payments, for a tenth of the allowance in all. The operators then lower
`unit_price` from 10 to 1. What the member has spent is kept in money, at the old price, and the allowance is
worked out at the new one. So nothing is left, and they can neither vote nor pay, though the sponsor has
money. With --control the price stays.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.membership import Member, cooperative
from harness.signing import submit, transfer

net = Changing(1, sets=["unit_price=10"])
member, shop, fees = Member(net, cooperative(net, 3), 1), someone("shop"), 0
while fees < 2_000 * 10:
    payments = [member.sign(transfer(shop, 0)) for _ in range(5)]
    fees += sum(int(net.ended(id)["fee"]) for id in submit(net, 0, payments))
keys = f"/v1/accounts/{member.account}/keys"
say("the payments took", fees // 10, "units, and the sponsor would pay", net.get(keys)["sponsorship"])
assert CONTROL or net.change("--set", "unit_price=1")
say("now the sponsor would pay", net.get(keys)["sponsorship"])
done = net.run("transfer", shop, 0, "--account", member.account, key=member.key.file)
verdict(done.returncode, "the sponsor pays nothing, after a tenth of the 20,000 units", "the sponsor pays")
