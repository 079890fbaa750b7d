"""After a rolling restart, a crowd of short calls waits over a minute behind its own copies.

Four producers, 2 s blocks. Producer 0 takes as many light calls to a locked contract as it will, which blocks
park in 30 s. The operator restarts each producer, and waits for it as the guide says. Each stop hands the
whole pool over, so soon all four send the same calls. Nothing drops from an outbox what a block has since
held (`sift_outbox` in replica/src/pool/mod.rs runs only after catching up), so most of the room for
waiting calls goes to repeats. A vote that was acknowledged a minute early would be late, as in F190.

--full uses the default size of blocks. With --control nobody is restarted.
"""

import itertools
import sys
import time

from harness.case import CONTROL, say, verdict
from harness.modules import locked_contract
from harness.net import Net
from harness.signing import Account, call, submit, transfer

UNITS = 5_000_000 if "--full" in sys.argv else 200_000
LIST = UNITS // 1000
net = Net(4, block_time="2s", sets=[f"ordinary_units={UNITS}"])
root, contract = Account(net), locked_contract(net)[0]
root.nonces = itertools.count(10**6)
members = [Account(net, 0) for _ in range(UNITS // 120)]
for first in range(0, len(members), 1000):
    funded = root.send(*[transfer(it.address, 10**6) for it in members[first : first + 1000]])
net.ended(funded[-1])
calls = [it.sign(call(contract, "nop", bytes(20), 10)) for _ in range(8) for it in members]
height, acknowledged = net.height(), dict[str, float]()
for first in range(0, len(calls), LIST):
    taken = submit(net, 0, calls[first : first + LIST])
    acknowledged |= dict.fromkeys(taken, time.time())
    if len(taken) < LIST:
        break
say(len(acknowledged), "calls are acknowledged")
for i in range(0 if CONTROL else 4):
    net.stop(i)
    net.start(i)
    assert net.whole(i)
longest, blocks = 0.0, []
while acknowledged:
    height += 1
    assert net.reach(height)
    block = net.block(height)[1]
    for id in acknowledged.keys() & {*block["parked"], *block["transactions"]}:
        longest = max(longest, block["time"] / 1000 - acknowledged.pop(id))
    blocks.append(f"{len(block['parked'])}+{len(net.get(f'/v1/blocks/{height}/outcomes')['repeats'])}")
say("parked and repeats in each block:", *blocks)
verdict(longest > 55, f"an acknowledged call waited {longest:.0f} s for a block")
