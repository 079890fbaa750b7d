"""A producer that comes back from repair stops all the others at once, and the chain does not go on again.

One producer of four is down. Each of the others has one bad sector among dormant accounts, and no two have
the same. When the fourth is back, its sync runs each into its sector. All three stop.
Restarted as their logs say, they take the old state of the fourth and stay there. With --control only the
first has a bad sector.
"""

import time

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(4, block_time="50ms", settings=["chain.keep_blocks=64"])
*others, away = range(net.count)
signer, members = Account(net, 10**15), [someone("77"), someone("2000"), someone("4000")]
for first in range(0, 5000, 500):
    payments = [signer.sign(transfer(someone(str(i)), 1)) for i in range(first, first + 500)]
    while len(submit(net, 0, payments)) < 500:
        assert net.reach(net.height() + 5)
assert net.reach(net.height() + 150)
net.stop()
net.up()
assert net.reach(net.height() + 10)
net.stop(away)
left = net.height()
wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > left for i in others), 120)
for i in [0] if CONTROL else others:
    (pack,) = [it for it in net.files(i, "state-*.pack") if it.parent.name == "chain"]
    with open(pack, "r+b") as file:
        file.seek(file.read().rindex(as_stored(decode(members[i]))) // 512 * 512)
        file.write(bytes(512))
time.sleep(1)
last = max(left, net.height())
say("before the last is back:", net.states())
for _ in range(7):
    for i in range(net.count):
        if not net.alive(i):
            say(f"producer {i} has stopped, and is started:", net.log(i))
            net.start(i)
    time.sleep(3)
goes_on = net.reach(max(last, net.height()) + 5, seconds=20)
say(net.states(), *(net.log(i, 5) for i in range(net.count)))
verdict(not goes_on, "all producers run, and the chain stands still", "the chain goes on")
