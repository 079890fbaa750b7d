"""While one producer of four is down, another that has met damaged state answers 500 and calls itself
healthy.

It rightly puts off stopping. But its health and its metric `ready` say that all is well, so a balancer
keeps sending members to it. This is recovery/damaged_state_looks_healthy again. With --control all four are
up.
"""

import time

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(4, block_time="100ms")
signer, member = Account(net, 10**15), someone("77")
for first in range(0, 5000, 500):
    payments = [signer.sign(transfer(someone(str(i)), 1)) for i in range(first, first + 500)]
    while len(submit(net, 0, payments)) < 500:
        assert net.reach(net.height() + 5)
assert net.reach(net.height() + 150)
net.stop()
net.up()
assert net.reach(net.height() + 10)
if not CONTROL:
    net.stop(3)
time.sleep(2)
(pack,) = [it for it in net.files(0, "state-*.pack") if it.parent.name == "chain"]
with open(pack, "r+b") as file:
    file.seek(file.read().rindex(as_stored(decode(member))) // 512 * 512)
    file.write(bytes(512))
path = f"{net.api(0)}/v1/accounts/{member}"
until(lambda: not net.alive(0) or http(path)[0] == 200, 20, 1)
read, health = http(path), http(f"{net.api(0)}/v1/health")
say("the balance:", read, net.log(0, 3))
say("health:", health, {k: v for k, v in net.metrics(0).items() if k == "ready" or "damage" in k})
verdict(
    read[0] == 500 and health[0] == 200,
    "for 20 s the producer knew of the damage, answered 500 and called itself healthy",
    "the producer answered, stopped or failed its health check",
)
