"""An archive never mends, or even mentions, a damaged file of its dictionary.

docs/internals/history.md says that a node reads through all that it holds and makes any damaged file again.
But a damaged `addresses-D-N` is passed over for its twin in silence, and stays damaged, in backups too. The
twin is then the only copy of what every later whole of that dictionary needs. --control damages a whole
instead.
"""

from harness.case import CONTROL, say, until, verdict
from harness.load import Load
from harness.net import Net

net = Net(4, block_time="50ms", settings=["chain.archive=true", "chain.keep_blocks=64"])
load = Load(net, rate=200)
assert net.reach(300)
load.end()
net.stop(1)
file = net.files(1, "whole-000000000" if CONTROL else "addresses-000000-0")[0]
damaged = file.read_bytes()[:100] + bytes(512) + file.read_bytes()[612:]
file.write_bytes(damaged)
net.start(1)
assert net.ready(1) == "ready"
is_mended = until(lambda: file.read_bytes() != damaged, 40)
say("lacking:", net.metrics(1).get("lacking_segments"), net.log(1, 5))
verdict(not is_mended, f"{file.name} stays damaged", f"{file.name} was made again")
