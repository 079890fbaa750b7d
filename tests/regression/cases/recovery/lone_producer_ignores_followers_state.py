"""A lone producer that has once lost old blocks never gets over damaged state, though its follower has that
state.

The operator has given up one old segment with `history forget`. Later a sector of the state goes bad. The
replay from the genesis ends at the gap, and the producer asks no follower, not even with `--trust-disk`. It
says for ever that it is catching up, and names neither the cause nor a remedy. With --control no segment is
lost.
"""

from harness.addresses import as_stored, decode
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(1, 1, block_time="50ms", settings=["chain.keep_blocks=16"])
assert net.reach(330)
net.stop(0)
if not CONTROL:
    net.files(0, "whole-*")[1].unlink()
net.start(0)
if not CONTROL:
    net.forget_missing(0)
member = decode(net.payee("member"))
assert net.reach(net.height() + 140)
net.stop(0)
(pack,) = [it for it in net.files(0, "state-*.pack") if it.parent.name == "chain"]
with open(pack, "r+b") as file:
    file.seek(file.read().rindex(as_stored(member)) // 512 * 512)
    file.write(bytes(512))
for trust_disk in (False, True):
    net.start(0, trust_disk=trust_disk)
    state = net.ready(0, 30)
    say(f"with trust_disk={trust_disk}: {state}. The follower is at block {net.height(1)}", net.log(0, 3))
    if state == "ready" or not net.alive(0):
        break
    net.stop(0)
is_told = "restore" in net.whole_log(0)
verdict(
    state != "ready" and not is_told,
    "the chain stays down, and no remedy is named",
    "it went on, or said how",
)
