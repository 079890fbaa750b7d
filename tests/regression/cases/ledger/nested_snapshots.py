"""After calls worth 60 coins, one node's state sync stops every producer from serving blocks for minutes, and
finality stalls.

A contract keeps its own storage as a snapshot, under two keys in turn, so that each snapshot holds the two
before it. That is 400 MB of state, but it is a chain of 3.6 million chunks. A node that is asked for its
checkpoint first estimates its size (Store::estimate_bytes), by following up to 4,096 paths to their ends.
That runs on the one thread that serves all requests for blocks and state, and runs again for each later
checkpoint that is asked for.

Of five producers one loses its disk, and so asks the others for a state. Another is then down for 5 s. It
cannot fetch the blocks that it missed, so nothing becomes final, although four producers with their disks are
up and connected. --control keeps as many snapshots of another contract, which do not nest.
"""

import shutil
import time

from harness.case import CONTROL, say, verdict
from harness.greedy import nester
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

CODE = nester(not CONTROL)

net = Net(5, block_time="40ms")
stranger = Account(net, 62_500_000)
contract = stranger.deploy(CODE, [stranger.deploy(module(""))])
for _ in range(30):
    last = net.ended(stranger.send(*[call(contract, "keep") for _ in range(1000)])[-1])
say(f"a stranger has made 30,000 short calls: {last['status']} at height {last['ended_height']}")
while net.height() < max(
    1300, last["ended_height"] + 140
):  # An empty node is then too far behind for blocks.
    time.sleep(0.2)
say("producer 4 loses its disk, and starts again")
net.kill(4)
shutil.rmtree(net.home(4) / "data")
net.start(4)
say("after up to 10 s it is", net.ready(4, 10), net.log(4, 2))
net.kill(3)
time.sleep(5)
net.start(3)
before = net.height()
say("producer 3 was down for 5 s. After up to 60 s it is", restarted := net.ready(3, 60), net.log(3, 2))
time.sleep(2)
say(f"meanwhile the final height went from {before} to {net.height()}.", net.states())
verdict(
    restarted != "ready",
    f"a producer that was down for 5 s is {restarted} a minute later",
    "both producers came back",
)
