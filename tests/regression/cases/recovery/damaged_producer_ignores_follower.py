"""A producer that lost blocks to damage replaces final ones on --trust-disk, beside a follower with them.

A lone producer is killed, and a sector of its last log file becomes zeros. At its next start it waits for
ever, "catching up" to a block that its running follower holds, and names neither the damage nor a way out.
With --trust-disk it should wait for followers, go on from their latest block, and log that block
(docs/internals/consensus.md, "Too few witnesses"). It is ready at once instead, warns of nothing, and makes
other final blocks at those heights. The follower, which has the only copy of the true ones, exits with 78 and
is to be emptied.

The control also makes `data/chain/COPY`.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, until, verdict
from harness.operators import Operators

net, payee = Operators(1, 1, "200ms"), someone("payee")
assert net.reach(80)
height = net.json("transfer", payee, 5)["height"]
assert net.reach(height + 8, 1)
was = net.block(height, 1)[1]["hash"]
net.kill(0)
with open(net.files(0, "blocks-*")[-1], "r+b") as log:
    log.write(bytes(512))
if CONTROL:
    (net.home(0) / "data/chain/COPY").touch()
net.start(0)
time.sleep(15)
say("after a plain start:", net.states(), net.log(0, 5))
net.stop(0)
net.start(0, trust_disk=True)
now = until(lambda: net.block(height)[1].get("hash"), 40)
time.sleep(5)
say("with --trust-disk:", net.states(), net.log(0, 6), net.log(1))
say(f"block {height} was", was, "and is", now)
verdict(now != was, "final blocks that a running follower holds are gone", "it went on from the follower")
