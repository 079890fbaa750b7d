"""`restore` destroys all histories and books, on an archive that has given up old blocks.

A chain has lost one old segment, and its operators have given it up as the manual says. The archive's index
by account was made earlier, so histories, events and `treasury books` stay whole. The archive is stopped for
some blocks, and is brought up to date from a sound, newer backup of the same branch. `restore` deletes
`data/accounts` without a word, whenever it advances a home. The index is made again from the genesis, and
that ends at the gap. So all three answer 503 for good, for new payments too. With --control the archive
catches up from its peer.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.coop import Coop
from harness.loopback import http

coop = Coop(followers=1, block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
net, archive = coop.net, coop.net.api(1)
coop.do("dividend", 900, "--id", "q1")
assert net.reach(1100, 1)
history = f"{archive}/v1/accounts/{coop.at}/history"
assert until(lambda: http(history)[0] == 200, 30)
net.stop()
for i in 0, 1:
    for file in net.files(i, "whole-*")[1:2] + net.files(i, "piece-*")[1:2]:
        file.unlink()
net.up()
net.forget_missing(0, 1)
assert until(lambda: http(history)[0] == 200, 30) and coop.run("books", api=archive).returncode == 0

net.stop(1)
coop.do("dividend", 300, "--id", "q2")
net.json("backup", "--home", net.home(0), WORK / "backup")
if not CONTROL:
    net.restore(1, WORK / "backup")
net.start(1)
assert net.ready(1, 60) == "ready"
is_whole = until(lambda: http(history)[0] == 200, 30) and coop.run("books", api=archive).returncode == 0
say("it answers", str(http(history))[:200], net.log(1, 3))
verdict(not is_whole, "the restore has destroyed the histories and the books", "they are whole")
