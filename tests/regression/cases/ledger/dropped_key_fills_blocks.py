"""A member fills blocks for nothing, again and again through one node, by dropping the key that signs.

They add a spare key, which drops itself and sends large calls before the next block. The node takes those,
since the account can pay. A block denies those that come after the drop, and charges the spare key's own
account, which is empty. The member keeps that money for the next round. With --control the key stays.
"""

import itertools
import os

from blake3 import blake3
from nacl.signing import SigningKey

from harness.addresses import decode, encode
from harness.case import CONTROL, say, verdict
from harness.members import cooperative, join
from harness.net import Net
from harness.signing import Action, Signed, call, le, submit

net = Net(block_time="2s")
treasury = cooperative(net, sponsor="0.01")
key, account = join(net, treasury, 1001)
net.json("transfer", account, 4)
chain, nonces, before = net.get("/v1/genesis")["chain"], itertools.count(), net.balance(account)


def sign(spare: SigningKey, action: Action) -> Signed:
    nonce, public = next(nonces), bytes(spare.verify_key)
    body = bytes.fromhex(chain) + decode(account) + le(nonce, 8) + b"\2" + public + action[0]
    digest = blake3(b"txid" + body).digest()
    signature = spare.sign(b"\x0dmarrowgate.tx" + digest).signature.hex()
    fields = {"chain": chain, "sender": account, "nonce": nonce, "expires": None, "key": encode(public)}
    return digest.hex(), {**fields, "action": action[1], "signature": signature}


accepted: list[str] = []
for _ in range(3):
    spare = SigningKey.generate()
    address = encode(bytes(spare.verify_key))
    change = {"type": "keys", "change": {"type": "drop", "key": address}}
    drop = sign(spare, (b"\x11\2" + decode(address), change))
    calls = [sign(spare, call(treasury, "m", os.urandom(65_536), 0)) for _ in range(60)]
    net.json("--account", account, "account", "add-key", address, key=key)
    assert CONTROL or submit(net, 0, [drop])
    accepted += [id for at in (0, 30) for id in submit(net, 0, calls[at : at + 30])]
assert accepted or not CONTROL, "an account that can pay was refused"
unpaid = [it for it in map(net.ended, accepted) if it["fee"] == "0"]
say("the account lost", before - net.balance(account), {it["failure"]["code"] for it in unpaid})
verdict(
    len(unpaid) > 16, f"{len(unpaid)} of {len(accepted)} accepted calls of 64 KiB are final and paid nothing"
)
