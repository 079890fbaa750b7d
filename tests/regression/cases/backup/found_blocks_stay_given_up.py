"""Some old blocks are given up, and come back from a backup that turns up. The node and its later backups
have every block again, but all of them still carry the note that those were given up.

One such backup loses that segment's file, and the node loses its disk. `restore` should refuse the missing
blocks, and ask for a further backup. It succeeds without them, though the manifest promises every block. The
node then counts nothing as lacking or missing, which by the manual means that the other backups may go. With
--control the blocks are brought back without having been given up.
"""

from harness.case import CONTROL, WORK, say, until, verdict
from harness.net import Net
from harness.operating import lose_disks

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
assert net.reach(400)
net.json("backup", "--home", net.home(0), WORK / "old")
net.stop()
(lost := net.files(0, "whole-*")[1]).unlink()
if not CONTROL:
    net.up()
    net.forget_missing(0)
    net.stop()
net.restore(0, WORK / "old")
net.start(0, trust_disk=True)
assert net.whole(0) and until(lambda: net.block(100)[0] == 200, 30)
assert not net.json("backup", "--home", net.home(0), WORK / "new")["holes"]

(WORK / "new/chain" / lost.name).unlink()
lose_disks(net)
if net.run("restore", "--home", net.home(0), WORK / "new").returncode:
    verdict(False, "the restore asks for a further backup")
net.start(0, trust_disk=True)
is_whole = net.whole(0, 20)
until(lambda: net.block(100)[0] != 503, 30)
say("missing blocks:", net.metrics().get("missing_blocks"), "; block 100:", net.block(100))
verdict(is_whole, "blocks that had come back were given up again unasked", "the node counts them as lacking")
