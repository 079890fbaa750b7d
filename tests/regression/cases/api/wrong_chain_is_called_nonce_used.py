"""A payment that reaches a node of another chain is refused as `nonce_used`, "sign this one with another".

A shop has rehearsed on one chain with the key that it now uses on a second, counting nonces from 0 on
both. It sends a payment to the second, which makes it. The same bytes are then sent again, which is said
to be harmless, but to a node of the first. That node should say `wrong_chain`. It says that another
transaction has used the nonce, so that this one can never take effect. The shop does as it is told, and
the payee is paid twice. Control: the key has not used that nonce on the first chain.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, transfer

rehearsal, real, payee = Net(), Net(), someone("payee")
shop = Account(real, 100 * COIN)
rehearsal.json("transfer", shop.address, 100)
earlier = Account(rehearsal)
earlier.key, earlier.address = shop.key, shop.address
if not CONTROL:
    assert earlier.do(transfer(someone("payee"), 1))["status"] == "succeeded"

payment = shop.sign(transfer(payee, 5 * COIN))
real.ended(shop.post([payment])[0])
status, reply = http(rehearsal.api(0) + "/v1/transactions", payment[1])
say("the other chain's node answers", status, reply)
if reply["code"] == "nonce_used":
    shop.do(transfer(payee, 5 * COIN))
say("the payee has", real.balance(payee))
verdict(
    reply["code"] != "wrong_chain",
    f"a transaction of another chain is refused as {reply['code']}",
    "it is refused as wrong_chain",
)
