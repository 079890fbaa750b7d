"""Mending one producer's state stops the other producer, and then neither has a state.

Two producers each have one bad sector among dormant accounts, and not the same one. A read meets the first,
and that node is restarted as its log says. Serving its sync runs the other into its own bad sector, and stops
it. Neither then offers a state or replays its history, so both stay at block 0. With --control only the first
has a bad sector.
"""

import time

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, verdict, wait_for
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
say("the read:", net.get(f"/v1/accounts/{members[0]}"))
net.stop(0)
for _ in range(6):
    for i in (0, 1):
        if not net.alive(i):
            say(f"producer {i} has stopped, and is started:", net.log(i))
            net.start(i)
    time.sleep(4)
say(net.states(), net.log(0, 6), net.log(1, 4))
verdict(
    not net.reach(net.height() + 5, seconds=15),
    "no producer has a state any more",
    "the state is mended, and the chain goes on",
)
