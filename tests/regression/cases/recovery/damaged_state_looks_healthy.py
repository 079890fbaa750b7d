"""A node that meets damaged state in a client's read answers 500 for good, and goes on calling itself
healthy.

One sector of a follower's state goes bad, among accounts that no block touches. Every read of those balances
then fails. The node should stop, so that its next start mends the state. It runs on, and its health, its
status and every metric that an alert watches say that all is well, so a balancer keeps sending members to it.
--control leaves the sector alone.
"""

import time

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.loopback import http
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(1, 1, block_time="100ms")
signer, member = Account(net, 10**15), someone("77")
assert len(submit(net, 0, [signer.sign(transfer(someone(str(i)), 1)) for i in range(5000)])) == 5000
assert net.reach(net.height() + 150, 1)
net.stop(1)
net.start(1)
assert net.ready(1) == "ready"
(pack,) = [it for it in net.files(1, "state-*.pack") if it.parent.name == "chain"]
if not CONTROL:
    with open(pack, "r+b") as file:
        file.seek(file.read().rindex(as_stored(decode(member))) // 512 * 512)
        file.write(bytes(512))
path = f"{net.api(1)}/v1/accounts/{member}"
until(lambda: not net.alive(1) or http(path)[0] == 200, 30, 1)
read, health = http(path), http(f"{net.api(1)}/v1/health")
say("the balance:", read, net.log(1))
say("health:", health, "ready:", net.metrics(1).get("ready"))
net.run("balance", member, api=net.api(1, 0))
net.kill(1)
net.start(1)
time.sleep(1)
say("after a restart by hand:", net.ready(1), http(path))
verdict(
    read[0] == 500 and health[0] == 200,
    "for 30 s the node knew of the damage, answered 500 and called itself healthy",
    "the node answered, stopped or failed its health check",
)
