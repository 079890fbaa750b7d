"""A producer sends a whole outage's transactions again, in full blocks, ahead of its own clients.

Finality stalls while a producer takes transfers, which all succeed in confirmed blocks of its own log. It
stops, finality returns, and it comes back far enough behind to fetch a state. It then puts every one of them
into a second block as fast as blocks hold them, where they should go at 1/64 of a block.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import COIN, Account, transfer

SHARE, SENT = 100_000 // 64 // 43 + 1, 30_000  # A transfer weighs 43 units.
settings = ["chain.keep_blocks=200", "chain.sync_gap_blocks=200"]
net = Net(7, block_time="100ms", sets=["ordinary_units=100000"], settings=settings)
payer, shop = Account(net, 10**6 * COIN), net.payee("shop")
away = [] if CONTROL else [4, 5, 6]
net.kill(*away)
for _ in range(SENT // 500):
    last = payer.send(*[transfer(shop, 1)] * 500)[-1]
wait_for(lambda: net.status(last) == "succeeded" and net.metrics()["pool_transactions"] == 0)
net.stop(0)
stopped = net.get("/v1/status", 1)["confirmed_height"]
for i in away:
    net.start(i)
assert net.reach(stopped + 500, 1, 200)
first = net.height(1)
net.start(0)
assert net.ready(0, 60) == "ready" and "fetched a final state" in net.whole_log(0), net.log(0, 8)
assert net.run("transfer", someone("other"), 1).returncode == 0
time.sleep(3)
heights = range(first, net.height(1))
repeats = [len(net.get(f"/v1/blocks/{height}/outcomes", 1)["repeats"]) for height in heights]
say(f"{sum(repeats)} repeats of {SENT} in {len(repeats)} blocks")
assert net.balance(shop) == SENT + 1
verdict(max(repeats) > 4 * SHARE, f"a block held {max(repeats)} repeats, where 1/64 of one is {SHARE}")
