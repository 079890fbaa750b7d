"""A node that meets damaged state while serving it neither stops nor says so, and no follower can join it any
more.

One sector of a lone producer's state goes bad, among accounts that nobody is using. A new follower asks for
that chunk. The producer finds the damage, leaves the chunk out and runs on in silence, where it should stop
and mend its state at the next start. The follower turns from one state to the next for ever, although the
producer could give it every block. --control leaves the sector alone.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(1, block_time="100ms")
signer = Account(net, 10**15)
assert len(submit(net, 0, [signer.sign(transfer(someone(str(i)), 1)) for i in range(5000)])) == 5000
until(lambda: net.height() > 135, 60)
(pack,) = [it for it in net.files(0, "state-*.pack") if it.parent.name == "chain"]
if not CONTROL:
    with open(pack, "r+b") as file:
        file.seek(file.read().rindex(as_stored(decode(someone("77")))) // 512 * 512)
        file.write(bytes(512))
follower = net.join(net.port + 1)
until(lambda: not net.alive(0) or net.get("/v1/status", follower).get("ready"), 75)
say("the producer:", net.state(0), net.log(0, 2))
say(
    "the follower:",
    net.get("/v1/status", follower).get("reason") or net.state(follower),
    net.log(follower, 3),
)
stuck = net.alive(0) and not net.get("/v1/status", follower).get("ready")
net.kill(0)
net.start(0)
say("after a restart of the producer, the follower is", net.ready(follower))
verdict(
    stuck,
    "the follower was not ready after 75 s, and the producer ran on",
    "the follower joined, or the producer stopped",
)
