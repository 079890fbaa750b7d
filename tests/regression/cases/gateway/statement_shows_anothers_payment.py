"""A member's own statement tells them what the cooperative has paid another member, and who that is.

The treasurer pays one member a hardship refund with `treasury pay`, and withholds tax. (A bank payment that
has come back makes such a list too.) Another member, who got nothing, reads their own statement through the
gateway. It has a line for that list, with its amount, what was withheld, that it has one row, and the hash of
that row. Members' addresses differ only in a running number, so trying them gives the payee at once. The
promise is that a gateway shows each member "their own account and nothing of anyone else's", and of totals
"those of each dividend and ballot".

The fund's `statement` (contracts/fund/src/lib.rs) gives the whole `Payment` of every list, with or without a
row of the member's, and `Gateway::view` (crates/gateway/src/contracts.rs) passes `output` and `result` on
unchanged. With --control the list is only checked, with --dry-run.
"""

import json

from blake3 import blake3

from harness.addresses import decode, encode
from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file
from harness.gateways import Gateway

MEMBERS, GROSS, WITHHELD = 300, 1_840_500_000, 92_000_000
coop = Coop(members=MEMBERS)
net, (key, own), payee = coop.net, coop.join(1001), coop.account(1217)
sheet = file("refund.csv", "member,amount,withheld\n1217,1840.50,92\n")
totals = ("--rows", 1, "--total", "1840.50", "--total-withheld", 92)
coop.do("pay", sheet, "--id", "hardship-2027", *totals, *["--dry-run"] * CONTROL)

gateway = Gateway(net, coop.at, net.api(0))
held = gateway.sign_pass(own, key)
assert gateway.ask(held, f"/v1/accounts/{payee}")[0] == 403
request = {"method": "statement", "args": {"who": {"Address": own}, "skip": 0}}
status, reply = gateway.ask(held, f"/v1/contracts/{coop.at}/view", request)
assert status == 200, reply
say("member 1001's statement:", json.dumps(reply["result"]))


def field(amount: int) -> bytes:
    data = amount.to_bytes(16, "little").rstrip(b"\0")
    return bytes([len(data)]) + data


def hash_of_row(address: bytes, amount: int, withheld: int) -> str:
    shared = len(address) - len(address.lstrip(b"\0"))
    return blake3(bytes([0x20 | shared]) + address[shared:] + field(amount) + field(withheld)).hexdigest()


told = str(reply)
everyone = [decode(own)[:28] + number.to_bytes(4, "big") for number in range(MEMBERS + 1)]
named = [encode(it) for it in everyone if hash_of_row(it, GROSS, WITHHELD) in told]
say("with the figures of that line, its hash fits", named, "and the payee is", payee)
verdict(
    named == [payee], "a member learnt whom the cooperative paid, and how much", "nothing names the payee"
)
