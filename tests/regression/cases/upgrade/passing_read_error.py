"""Read errors during one start make a node cut its newest state pack to nothing. A lone producer that came
from 0.1.0 with `keep_blocks` then has lost the ledger.

The pack gives EIO (through strace) at one start, is read as zeros, and is truncated as a torn tail, although
the manifest says that it was synced. The old blocks are gone, so nothing can be replayed. With --control
nothing fails.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.operators import PrunedOldNet

net = PrunedOldNet(followers=0)
net.up()
time.sleep(6)
height = net.height()
net.stop()
say("upgraded, and stopped at", height, [it.name for it in net.files(0, "state-*")])
packs = [word for it in net.files(0, "state-*") if "manifest" not in it.name for word in ("-P", str(it))]
fault = ["strace", "-Dfqq", "-o", "/dev/null", *packs, "-e", "inject=pread64:error=EIO"]
net.start(0, *fault * (not CONTROL))
say("with the errors:", net.ready(0, 8), net.log(0, 12))
time.sleep(3)
net.stop()
say([(it.name, it.stat().st_size) for it in net.files(0, "state-*")])
net.start(0)
state = net.ready(0, 20)
time.sleep(2)
say("without:", net.state(0), net.log(0, 12))
wrong = state != "ready" or net.height() < height or not net.balance(someone("payee"))
verdict(wrong, "the chain does not come back", "it did not show")
