"""Two members' reads stop a chain of two producers, each of which has one bad sector among dormant accounts.

The sectors differ, so between them the two hold the whole state, and each holds every block. Each read now
stops its node at once. Restarted as their logs say, neither has a state to offer, and neither replays its
history since it is not alone. Both stay at block 0. Under 0.4.0 both ran on, and a restart of one after the
other mended them. With --control only the first has a bad sector.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict, wait_for
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(2, block_time="50ms", settings=["chain.keep_blocks=64"])
signer, members = Account(net, 10**15), [someone("77"), someone("2000")]
for first in range(0, 5000, 500):
    payments = [signer.sign(transfer(someone(str(i)), 1)) for i in range(first, first + 500)]
    while len(submit(net, 0, payments)) < 500:
        assert net.reach(net.height() + 5)
paid = net.height() + 100
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > paid for i in (0, 1)), 120)
net.stop()
net.up()
for i in [0] if CONTROL else [0, 1]:
    (pack,) = [it for it in net.files(i, "state-*.pack") if it.parent.name == "chain"]
    with open(pack, "r+b") as file:
        file.seek(file.read().rindex(as_stored(decode(members[i]))) // 512 * 512)
        file.write(bytes(512))
say("the reads:", [net.get(f"/v1/accounts/{members[i]}", i) for i in (0, 1)])
until(lambda: not net.alive(0) and not net.alive(1), 2)
say(net.states(), net.log(0), net.log(1))
for i in (0, 1):
    net.stop(i)
    net.start(i)
    say(f"restarted, producer {i} is", net.ready(i, 20), net.log(i, 2))
verdict(
    not net.reach(net.height() + 5, seconds=15),
    "both producers stay at block 0, though each holds every block",
    "the state is mended, and the chain goes on",
)
