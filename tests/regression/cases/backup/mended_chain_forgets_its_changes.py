"""After three changes of the chain, producers that have mended their states stand still.

Each of four producers has one bad sector, and no two have the same. A node saves only its last two handovers,
and reads the others from its state at its start, when that is damaged. All four mend their states, but take
no handover from them, and wait in the first epoch as if cut off. Had a change added a producer, they would
panic in health.rs. One more restart cures it. With --control there are only two changes.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.signing import Account, transfer

net = Changing(4, block_time="60ms", settings=["chain.keep_blocks=16"])
signer = Account(net, 10**15)
for first in range(0, 3000, 500):
    signer.send(*(transfer(someone(str(i)), 1) for i in range(first, first + 500)))
seated = [0, 1, 2, 3]
for price in range(2, 4 if CONTROL else 5):
    assert net.change("--set", f"unit_price={price}")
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
for i in seated:
    net.start(i)
goes_on = until(lambda: all(net.height(i) > height + 10 for i in seated), 25)
say(*(net.state(i) + net.log(i, 4) for i in seated))
verdict(not goes_on, "the states are mended, and the chain stands still", "the chain goes on")
