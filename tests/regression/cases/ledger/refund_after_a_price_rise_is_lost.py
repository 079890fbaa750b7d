"""A rise of the price turns what a waiting call has only reserved into allowance that is spent.

A member's sponsored call reserves 19,000 units, and waits for a locked contract. The price goes from 1 to 10,
and the member makes a payment, which restates the reservation at the new price. The call then uses under 100
units, but its refund is taken off at the old price. So 17,000 of the 20,000 units are gone for 30 days. With
--control the price stays.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.changing import Changing
from harness.membership import Member, cooperative
from harness.modules import locked_contract
from harness.signing import call, submit, transfer

net, price = Changing(1), 1 if CONTROL else 10
member = Member(net, cooperative(net, 3), 1)
contract, _ = locked_contract(net)
[waiting] = submit(net, 0, [member.sign(call(contract, "nop", units=19_000))])
wait_for(lambda: net.status(waiting) == "waiting")
assert CONTROL or net.change("--set", f"unit_price={price}")
[paid] = submit(net, 0, [member.sign(transfer(someone("shop"), 0))])
assert net.ended(paid)["status"] == "succeeded"
net.json("contract", "stop", contract)
used = sum(net.ended(id)["units"] for id in (waiting, paid))
left = int(net.get(f"/v1/accounts/{member.account}/keys")["sponsorship"]) // price
say("the call and the payment used", used, "units, and the allowance has", left)
verdict(left < 19_000, "units that were refunded still count as spent", "the refund is back in the allowance")
