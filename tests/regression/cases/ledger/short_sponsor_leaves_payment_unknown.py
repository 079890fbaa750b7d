"""With a nearly empty sponsor, a payment that cannot be made is called unknown, and cannot be settled.

A named payment, as every `transfer` is, opens a word of nonces for 12 units. The clients' check of the funds
counts those only if the nonce is a multiple of 256. So if the sponsor holds the fee for the size but not
those 12, a member's payment of their whole balance is sent, refused, and reported as "unknown". Nothing names
the sponsor, and the note stops the same command after the sponsor is filled. With --control the sponsor holds
too little for the size.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.members import cooperative, join
from harness.net import Net

net, shop = Net(), someone("shop")
treasury = cooperative(net, sponsor="0.0005")
key, account = join(net, treasury, 1001)
pay = ("--account", account, "transfer", shop, 5)


def held() -> int:
    return int(net.get(f"/v1/accounts/{account}/keys")["sponsorship"])


fee = 0
while held() >= fee:
    net.json("transfer", account, 5)
    fee = int(net.json(*pay, key=key)["fee"])
net.json("treasury", "sponsor", treasury, f"0.{2 * fee - (20 if CONTROL else 5) - held():06}")
net.json("transfer", account, 5)
net.json(*pay, key=key)
net.json("transfer", account, 5)
say(f"a payment's fee is {fee}, the sponsor holds {held()}, and the member {net.balance(account)}")

first = net.run(*pay, key=key)
net.json("treasury", "sponsor", treasury, 1)
second = net.run(*pay, key=key)
verdict(
    "is unknown" in first.stderr or second.returncode != 0,
    "the payment is called unknown, and its note stops it once the sponsor is filled",
    "the payment is refused, and is made once the sponsor is filled",
)
