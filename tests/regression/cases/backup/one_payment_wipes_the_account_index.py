"""One payment of one base unit makes every archive delete its index by account whenever a contract's events
are read.

The index keeps a contract's events under a made-up address, in the same tree as what contracts have paid to
each real one. Once any contract has paid that address, a page of the events meets a row that it cannot
decode. The archive takes that for damage, deletes the index and runs the chain again, which makes the same
row. So the events can never be listed again, and each try takes away every account's history. With --read
nobody pays: a request for that address's history has the same effect. --control uses another address.
"""

import sys

from blake3 import blake3

from harness.addresses import decode, encode, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, sized

SHOP = """(memory (export "memory") 1) (data (i32.const 0) "sold")
  (func (export "sell") (call $event (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 0)))"""
RELAY = """(memory (export "memory") 1) (data (i32.const 32) "\\01")
  (func (export "pay") (drop (call $input (i32.const 0) (i32.const 32)))
    (call $transfer (i32.const 0) (i32.const 32)))"""
net = Net(1, 1, block_time="200ms", settings=["chain.archive=true"])
owner, stranger = Account(net, 100 * COIN), Account(net, COIN)
shop = owner.deploy(module(SHOP))
assert owner.do(call(shop, "sell"))["status"] == "succeeded"
payee = someone("anyone") if CONTROL else encode(blake3(sized(b"events") + decode(shop)).digest())
if "--read" in sys.argv:
    request = f"/v1/accounts/{payee}/history"
else:
    request, relay = f"/v1/contracts/{shop}/events", stranger.deploy(module(RELAY))
    say("the payment:", stranger.do(call(relay, "pay", decode(payee), value=1))["status"])
lost = []
for node in range(net.count):
    history = f"{net.api(node)}/v1/accounts/{owner.address}/history"
    assert net.reach(net.height(), node)
    wait_for(lambda: http(history)[0] == 200)  # noqa: B023
    for _ in range(2):
        say(f"archive {node}:", str(http(net.api(node) + request))[:150])
        status, reply = http(history)
        say("  another account's history:", status, reply.get("message", ""))
    say(net.log(node, 2))
    lost.append(status != 200 or "index by account has failed" in net.whole_log(node))
verdict(any(lost), f"{sum(lost)} of 2 archives threw away a sound index", "both archives kept their index")
