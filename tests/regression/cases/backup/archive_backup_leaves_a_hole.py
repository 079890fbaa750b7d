"""An archive's full backup, put back at that follower, leaves the restored producers with a hole for good.

docs/internals/storage.md: "A follower gives the producers the state and the blocks in its log, and older ones
only if it is an archive". But once the chain is longer than the follower's window, the producers jump to its
last checkpoint, and take no earlier block from its log. If that checkpoint lies inside a segment, as on any
chain that writes much state, the segment can never be sealed, and a follower gives only sealed ones. Every
producer answers 410, keeps `lacking_segments` at 1, and fails `audit` and `backup`, beside an archive that
has it all.

--control puts the backup in a producer's home.
"""

import json
import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.load import bulk
from harness.operators import Operators
from harness.runbook import gather, restart

net = Operators(4, 1, "150ms", settings=["chain.archive=true", "chain.keep_blocks=64"], start=False)
# Any checkpoint that the amount of data brings about will do. This setting only makes it take less.
net.set(4, "checkpoint_bytes", 1 << 20)
net.up()
assert net.reach(257, 4)
first = net.height(4) // 64 * 64 + 1
net.json("transfer", someone("payee"), 5)
bulk(net, 10, 2)
assert net.reach(net.height() + 4, 4)
done = net.run("--json", "backup", "--home", net.home(4), WORK / "backup")
assert json.loads(done.stdout)["final_height"] < first + 63, "the machine was too slow"
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
shutil.copytree(WORK / "backup", net.home(3 if CONTROL else 4) / "data")
net.start(4)
if not gather(net, range(4), [4], 30):
    assert any("`restore`" in net.whole_log(i) for i in range(4)), "no producer says how to go on"
    net.stop(0)
    net.restore(0, WORK / "backup")
restart(net, range(4), followers=[4])
wait_for(lambda: all(net.get("/v1/status", i).get("ready") for i in range(4)), 90)
until(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in range(4)), 90)
say(net.states(), "lacking:", [net.metrics(i).get("lacking_segments") for i in range(5)], net.log(0))
say(f"they answer for block {first} with", answers := [net.block(first, i)[0] for i in range(5)])
net.run("audit", "--genesis", net.genesis)
verdict(410 in answers, "blocks in the archive's log never reach the producers", "all have them")
