"""For one base unit, a stranger keeps every archive from listing a contract's events, for good.

The index keeps those events among the accounts' payments, under an address that is a hash of the contract's
(`prefix` in crates/index/src/accounts/events.rs). The stranger's own contract pays that address. The list
then reads the payment as an event and calls that damage, so each honest request for it has the whole index
deleted. The payment is in the chain, so an index that is made again has it too, and so does a new archive's.

With --control the stranger pays another unused address.
"""

from blake3 import blake3

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le, sized

ANNOUNCE = """(memory 1) (data (i32.const 0) "Sold") (func (export "sell")
  (call $event (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 0)))"""
PAY = """(memory 1) (func (export "pay")
  (drop (call $input (i32.const 0) (i32.const 48))) (call $transfer (i32.const 0) (i32.const 32)))"""
net = Net(settings=["chain.archive=true"])
shop, stranger = Account(net, COIN), Account(net, COIN)
contract = shop.deploy(module(ANNOUNCE))
assert shop.do(call(contract, "sell"))["events"]

payee = blake3(sized(b"others" if CONTROL else b"events") + decode(contract)).digest()
paid = stranger.do(call(stranger.deploy(module(PAY)), "pay", payee + le(1, 16), value=1))
assert paid["status"] == "succeeded" and net.ready(net.join(net.port + 1, "chain.archive=true")) == "ready"

listed = []
for i in (0, 1):
    wait_for(lambda: net.get(f"/v1/accounts/{shop.address}/history", i).get("entries"))  # noqa: B023
    status, reply = http(f"{net.api(i)}/v1/contracts/{contract}/events")
    say(f"archive {i} answers", status, reply, net.log(i))
    listed.append(len(reply.get("events", ())))
verdict(
    listed != [1, 1], "no archive can list the contract's events any more", "both archives list the event"
)
