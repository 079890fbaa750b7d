"""Damage to a lone producer's seal of a segment loses its 64 final blocks, though their own file is intact.

The seal holds only hashes of the whole and the node's own signature. The node logs "making a damaged file
again", and never does once the blocks have left its log. They answer 410 through restarts, `audit` gives no
verdict, and every `backup` fails. It stays ready, so no alert fires.

--control has three producers, of which the others give the seal. --delete removes the file instead.
"""

import sys
import time

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.operators import Operators

net = Operators(3 if CONTROL else 1, 0, "40ms", settings=["chain.keep_blocks=100"])
height = net.json("transfer", someone("payee"), 5)["height"]
assert height <= 64 and net.reach(370) and net.block(height)[0] == 200
net.stop(0)
(seal,) = net.files(0, "shared-000000000")
if "--delete" in sys.argv:
    seal.unlink()
else:
    with open(seal, "r+b") as file:
        file.seek(250)
        file.write(bytes(16))
for _ in range(2):
    net.start(0)
    assert net.ready(0, 90) == "ready"
    net.block(height)
    time.sleep(15)
    say("the block:", status := net.block(height)[0], "| lacking:", net.metrics(0)["lacking_segments"])
    say([it.name for it in net.files(0, "*-000000000")], net.log(0))
    net.stop(0)
net.start(0)
assert net.ready(0, 90) == "ready"
net.run("audit", "--genesis", net.genesis)
net.run("backup", "--home", net.home(0), WORK / "backup")
verdict(status != 200, "blocks that are intact on the disk are lost for good", "the seal is made again")
