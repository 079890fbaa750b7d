"""An upgraded home silently stops being an archive when its disk is replaced by the documented steps.

The changelog tells operators that "upgraded homes without `keep_blocks` are archives already", so they set
nothing. That fact is kept only in data/FROM-FORMAT-1. "Put back the key, genesis and settings, and start"
then gives a node that keeps only a window, and whose `lacking_segments` is 0. After every disk's turn the
network has no archive, and no log says so.

Right: the node fetches its history again, finds the old transaction, and serves accounts' histories. Wrong:
404 and 410 for good.

--control sets `chain.archive = true`.
"""

import shutil

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, until, verdict
from harness.loopback import http
from harness.operators import Operators

net = Operators(4, block_time="100ms", binary=first_release())
id = net.json("transfer", someone("payee"), 500)["id"]
net.stop()
net.binary = BINARY
if CONTROL:
    net.set(3, "archive", "true")
net.up()
net.reach(150)


def answers() -> list[int]:
    return [
        http(net.api(3) + it)[0] for it in (f"/v1/transactions/{id}", f"/v1/accounts/{net.owner}/history")
    ]


until(lambda: answers() == [200, 200], 20)
say("after the upgrade, the transaction and the history give", answers())
net.stop(3)
shutil.rmtree(net.home(3) / "data")
net.start(3)
assert net.whole(3)
until(lambda: answers() == [200, 200], 20)
say("on the new disk, voting and lacking nothing:", answers())
verdict(answers() != [200, 200], "the node is no archive any more", "the node is still an archive")
