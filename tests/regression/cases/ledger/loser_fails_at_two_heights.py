"""A nonce's loser is final at one height, and the same node later calls it final at another.

Two followers that are cut off hold the loser, and a long call wins its nonce. Each link returns in turn, and
a block holds each copy. By the second, the producer has dropped the first's block, but can still name the
winner from its state. With --control the producer is an archive.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, ROOT, say, verdict, wait_for
from harness.laggard import Laggard, Relay
from harness.signing import Account, call, le, store, transfer

link = Laggard(block_time="50ms", settings=["chain.keep_blocks=16", f"chain.archive={str(CONTROL).lower()}"])
net = link.net
second = Relay(lambda: net.port + 1)
assert net.ready(net.join(second.port)) == "ready"
sender = Account(net, 10**12)
contract = sender.deploy((ROOT / "crates/treasury/wasm/load.wasm").read_bytes())
winner = sender.sign(call(contract, "churn", le(1, 8) + le(4096, 4) + le(100, 4) + b"\0", 10**9), 9)
loser = sender.sign(transfer(someone("payee"), 1), 9)
path = f"/v1/transactions/{loser[0]}"
link.cut = second.cut = True
time.sleep(0.3)
assert store(net, 1, [loser]) and store(net, 2, [loser])
sender.post([winner])
wait_for(lambda: net.status(winner[0]) == "running")
link.cut = False
wait_for(lambda: net.get(path).get("final"))
first = net.get(path)["ended_height"]
assert net.reach(first + 300)
second.cut = False
assert net.ready(2) == "ready"
time.sleep(8)
later = net.get(path)
say("it ended in block", first, "and the producer now says", later)
verdict(later.get("ended_height", first) != first, "a final status changed its height", "it has one height")
