"""An index by account that 0.4.0 has saved, with a payment among a contract's events, gives whole answers.

0.4.0 kept a contract's events under an address that anyone could pay. This archive saves such an index,
and is then upgraded. It must list the event and the payment, and give the histories that 0.4.0 gave.

With --control the stranger pays another unused address.
"""

from typing import Any

from blake3 import blake3

from harness.addresses import decode, encode
from harness.case import CONTROL, fourth_release, say, until, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

SAVED_AT = 1024
SHOP = """(memory 1) (data (i32.const 48) "Sold") (func (export "sell")
    (call $event (i32.const 48) (i32.const 4) (i32.const 0) (i32.const 0)))
  (func (export "pay")
    (drop (call $input (i32.const 0) (i32.const 48))) (call $transfer (i32.const 0) (i32.const 32)))"""
net = Net(block_time="30ms", settings=["chain.archive=true"], binary=fourth_release())
user = Account(net, COIN)
shop = user.deploy(module(SHOP))
payee = blake3(sized(b"others" if CONTROL else b"events") + decode(shop)).digest()
for action in (call(shop, "sell"), call(shop, "pay", payee + le(1, 16), value=1)):
    assert user.do(action)["status"] == "succeeded"


def history(address: str) -> Any:
    return net.get(f"/v1/accounts/{address}/history")


wait_for(lambda: history(shop).get("height", 0) > SAVED_AT, 300)
before = [history(it)["entries"] for it in (user.address, shop)]
assert (net.home(0) / "data/accounts/index/catalog").exists()
net.upgrade()
until(lambda: history(shop).get("entries"), 60)
after = [history(it).get("entries") for it in (user.address, shop)]
events, paid = (
    net.get(f"/v1/contracts/{shop}/events").get("events", []),
    history(encode(payee)).get("entries", []),
)
say("events:", events, "paid:", paid)
verdict(
    after != before or (len(events), len(paid)) != (1, 1),
    "the upgraded index is not whole",
    "the index is whole",
)
