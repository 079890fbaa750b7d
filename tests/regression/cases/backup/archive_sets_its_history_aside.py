"""A sound archive that is 14 blocks behind sets all its history aside, because its upstream got a new disk.

The archive reaches the producer only through one follower. That one loses its disk, and fetches a state in
the middle of a segment, as busy nodes have them. It cannot name the archive's last block, and nothing asks
further up for a block whose segment has no seal yet. After 20 s the archive decides that nobody can tell,
although the producer has every block. It renames all its segments, drops its indexes and fetches them anew.

With --control the follower keeps its disk.
"""

import shutil

from harness.case import CONTROL, say, until, verdict
from harness.net import Net

net = Net(block_time="800ms", settings=["chain.checkpoint_blocks=16"], start=False)
# The archive cannot dial the producer, as behind a firewall.
net.edit(0, f'advertise = "127.0.0.1:{net.port + 1}"', f'advertise = "127.0.0.1:{net.port + 9}"')
net.up()
at = f"127.0.0.1:{net.port + 3}"
settings = f"peers.advertise={at}", f"peers.listen={at}", "chain.archive=false"
relay = net.join(net.port + 1, *settings)
archive = net.join(net.port + 3, "chain.archive=true")
assert net.reach(68, archive)
net.kill(relay)
if not CONTROL:
    shutil.rmtree(net.home(relay) / "data")
assert net.reach(82)
net.start(relay)
assert until(lambda: net.height(archive) > 82, 60)
aside = [it.name for it in net.files(archive, "aside-*")]
say(net.log(archive, 8))
verdict(aside, f"the archive has set aside {aside}", "the archive has set nothing aside")
