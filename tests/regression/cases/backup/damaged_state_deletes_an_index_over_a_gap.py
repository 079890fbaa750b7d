"""Damage to the chain's state, which a peer mends, destroys the sound histories and books of an archive that
has given up old blocks.

The archive starts from before its index by account, and takes that index for a lost branch's. It deletes it,
and then fetches the state of the very branch that the index was of. The new index ends at the gap, so
histories, events and books answer 503 for good. With --control no segment is lost, and the index is made
again.
"""

from harness.case import CONTROL, say, until, verdict
from harness.coop import Coop
from harness.loopback import http

coop = Coop(followers=1, block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
net = coop.net
coop.do("dividend", 900, "--id", "q1")
assert net.reach(1100, 1)
history = f"{net.api(1)}/v1/accounts/{coop.at}/history"
assert until(lambda: http(history)[0] == 200, 30)
if not CONTROL:
    net.stop()
    for i in 0, 1:
        net.files(i, "whole-*")[1].unlink()
    net.up()
    net.forget_missing(0, 1)
    assert until(lambda: http(history)[0] == 200, 30)

net.stop(1)
for file in (net.home(1) / "data/chain").glob("state-*.pack"):
    file.write_bytes(bytes(file.stat().st_size))
net.start(1)
assert net.ready(1, 90) == "ready"
is_whole = until(lambda: http(history)[0] == 200, 30)
say("it answers", str(http(history))[:200], net.log(1, 6))
verdict(not is_whole, "damaged state has destroyed a sound index for good", "the histories are whole")
