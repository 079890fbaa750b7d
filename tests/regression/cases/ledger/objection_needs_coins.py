"""A member who has no coins and no allowance left cannot object to the removal of their key, and loses the
account.

The manual says that stopping any change of one's keys "costs nothing". But `Bill::of` in
crates/ledger/src/engine/bill.rs makes an objection free only while the *board's* replacement waits. Whoever
has a member's second device begins to drop the first, and uses up the allowance with transfers of nothing.
The member sees the warning in good time, and `account object` is refused as `cannot_pay`. After the delay the
other device is the only key, and gets every later dividend.

With --control the allowance is not used up.
"""

from harness.case import CONTROL, say, until, verdict
from harness.membership import Key, Member, cooperative
from harness.net import Net
from harness.signing import submit, transfer

net = Net()
member, phone = Member(net, cooperative(net, 3), 1, "--delay", "20s"), Key(net)
account, keys = ("--account", member.account), f"/v1/accounts/{member.account}/keys"
net.json(*account, "account", "add-key", phone.address, key=member.key.file)

net.json(*account, "account", "drop-key", member.key.address, key=phone.file)
while not CONTROL and (
    spent := submit(net, 0, [member.sign(transfer(phone.address, 0), key=phone) for _ in range(400)])
):
    net.ended(spent[-1])
say("the account:", before := net.get(keys))
assert before["waiting"], "the delay must still be running"

net.run(*account, "account", "object", key=member.key.file)
until(lambda: not net.get(keys)["waiting"], 40)
say("afterwards:", net.get(keys))
verdict(
    member.key.address not in net.get(keys)["keys"],
    "the member objected in time, was asked for coins, and lost the account",
    "the objection stopped the change",
)
