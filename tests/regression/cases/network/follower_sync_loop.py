"""A follower that is back from a cut goes round between a state sync, sending old calls again and leaving its
only upstream.

While its link is silent it acknowledges calls, which their sender then gives to the producer. They are all
final when the link is back. Blocks take 200 ms and chain.sync_gap_blocks is 1. Once faults are repaired a
node catches up. Each round makes it not ready and fills its pool again. The loop ends only when a departure
happens not to lead to a sync. With --control the follower never sees the calls.
"""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard
from harness.loopback import http
from harness.modules import SPIN, module
from harness.signing import Account, call

link = Laggard(
    ["chain.checkpoint_blocks=2"],
    ["chain.sync_gap_blocks=1"],
    block_time="200ms",
    sets=["ordinary_units=1000000"],
)
net = link.net
sender, sink = Account(net, 0), net.deploy(module(SPIN))
net.json("transfer", sender.address, 100)
time.sleep(2)
calls = [sender.sign(call(sink, "nop", random.randbytes(20_000), 10))[1] for _ in range(360)]
lists = [calls[at : at + 90] for at in range(0, len(calls), 90)]
link.delay = 60
if not CONTROL:
    with ThreadPoolExecutor(len(lists)) as pool:
        list(pool.map(partial(http, net.api(1) + "/v1/transactions"), lists))
link.cut = True
for part in lists:
    sender.post([("", it) for it in part])
say("the follower holds", net.metrics(1).get("pool_transactions"), "calls")
time.sleep(3)
link.delay, link.cut = 0, False
rounds = []
for _ in range(6):
    time.sleep(10)
    log = net.whole_log(1)
    rounds.append(log.count("starved=true"))
    say(
        net.states(),
        "left its upstream as starved:",
        rounds[-1],
        {k: v for k, v in net.metrics(1).items() if re.match("pool|pending|state_sync", k)},
    )
say(net.log(1, 14))
syncs = net.metrics(1).get("state_syncs_total", 0)
verdict(
    syncs >= 3,
    f"in 60 s the follower left its upstream {rounds[-1]} times, and fetched {syncs:.0f} states",
    "the follower has settled",
)
