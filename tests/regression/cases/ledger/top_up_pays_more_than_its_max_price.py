"""A top-up that signs a `max_price` of 1 pays 100 a unit.

A long call begins at a unit price of 100. The producer then lowers the price to 1. The call's sender tops it
up by 100,000 units, and signs a `max_price` of 1, as a client does after `limit_price`. The top-up succeeds,
and 10 coins leave the account where the signed price allows 0.1. The call uses the units up, so nothing comes
back. With --control the call begins after the cut.

Promise: a transaction that signs `max_price` never pays a higher price (T7, transactions.md). Running calls
keep their prices (U5), so such a top-up should be refused, or fail as `over_max_price`.

Cause: `Bill::of` (crates/ledger/src/engine/bill.rs) bills the added units through `Prepaid::raised`, at the
call's pinned price, while `over_max_price` compares the signed price only with the chain's present one.
"""

from blake3 import blake3

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, Action, Signed, call, le, submit, top_up

FIRST, MORE = 600_000, 100_000

net = Net()
user = Account(net, 2000 * COIN)
spinner = user.deploy(module('(memory (export "memory") 1) (func (export "spin") (loop br 0))'))


def set_price(price: int) -> None:
    net.json("chain", "propose", "--set", f"unit_price={price}", key=net.home(0) / "key.json")
    wait_for(lambda: int(net.get("/v1/chain")["params"]["unit_price"]) == price, 120)


def limited(action: Action, max_price: int) -> Signed:
    _, fields = user.sign(action)
    head = bytes.fromhex(user.chain) + bytes(user.key.verify_key) + le(fields["nonce"], 8)
    digest = blake3(b"txid" + head + b"\x08" + le(max_price, 8) + action[0]).digest()
    signature = user.key.sign(b"\x0dmarrowgate.tx" + digest).signature.hex()
    return digest.hex(), {**fields, "max_price": str(max_price), "signature": signature}


set_price(100)
if CONTROL:
    set_price(1)
spin = user.sign(call(spinner, "spin", units=FIRST))
user.post([spin])
wait_for(lambda: net.status(spin[0]) == "running")
if not CONTROL:
    set_price(1)
before = net.balance(user.address)
raised = limited(top_up(spin[1]["nonce"], FIRST + MORE, 0), max_price=1)
status = net.ended(raised[0])["status"] if submit(net, 0, [raised]) else "refused"
paid = before - net.balance(user.address)
say(f"a top-up of {MORE} units with a max_price of 1 has {status}, and took {paid} base units")
ended = net.ended(spin[0], 240)
paid = before - net.balance(user.address)
say(f"the call has {ended['status']} after {ended['units']} units, and the top-up has cost {paid}")
verdict(
    paid > 2 * MORE,
    f"a top-up that signed a max_price of 1 paid {paid // MORE} a unit",
    "the top-up paid no more than its max_price",
)
