"""A chain whose founders have all been replaced does not come back from one bad sector on each producer.

No two have lost the same bytes. Without a state, each knows only the genesis, and its last two handovers do
not follow on that. So all take themselves and each other for followers, none gives another a place, and none
is asked for chunks. Restarts do not help. With --control the founders keep their seats.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.signing import Account, transfer

net = Changing(4, 4, block_time="60ms", settings=["chain.keep_blocks=16"])
signer = Account(net, 10**15)
for first in range(0, 3000, 500):
    signer.send(*(transfer(someone(str(i)), 1) for i in range(first, first + 500)))
seated = [0, 1, 2, 3] if CONTROL else [4, 5, 6, 7]
for i in [] if CONTROL else seated:
    assert net.change("--add", net.home(i) / "card.json")
for i in [] if CONTROL else range(4):
    assert net.change("--remove", f"node{i}", via=7)
last = seated[-1]
assert net.reach(net.height(last) + 140, last)
net.stop()
for i in seated:
    net.start(i)
assert all(net.ready(i, 60) == "ready" for i in seated) and net.reach(net.height(last) + 140, last)
height = net.height(last)
net.kill(*seated)
for i in seated:
    member = decode(someone(str(313 * i + 5)))
    for pack in (net.home(i) / "data/chain").glob("state-*.pack"):
        data = bytearray(pack.read_bytes())
        while (at := data.find(as_stored(member)) // 512 * 512) >= 0:
            data[at : at + 512] = bytes(512)
        pack.write_bytes(data)
    # A node leaves this when a read meets the damage.
    (net.home(i) / "data/chain/state-suspect").touch()
for _ in range(3):
    for i in seated:
        net.start(i)
    goes_on = until(lambda: all(net.height(i) > height + 10 for i in seated), 15)
    say(*(net.state(i) + net.log(i, 2) for i in seated))
    if goes_on:
        break
    net.kill(*seated)
verdict(not goes_on, "no state is mended, and the chain stays down", "the chain goes on")
