"""Once a client's read has met damaged state, the node never notices it again, and no follower can join it.

One sector of a lone producer's state goes bad, and members ask for their balances. That takes the chunk out
of the index, and the node runs on. To a follower that fetches the state, and to pruning, the chunk is now
merely absent, so neither stops the node. The follower turns from one state to the next for ever. With
--control nobody reads the balance, so the follower's request stops the producer, whose next start mends the
state.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, until, verdict
from harness.net import Net
from harness.signing import Account, submit, transfer

net = Net(1, block_time="100ms")
signer, member = Account(net, 10**15), someone("77")
assert len(submit(net, 0, [signer.sign(transfer(someone(str(i)), 1)) for i in range(5000)])) == 5000
assert net.reach(net.height() + 150)
net.stop()
net.up()
(pack,) = [it for it in net.files(0, "state-*.pack") if it.parent.name == "chain"]
with open(pack, "r+b") as file:
    file.seek(file.read().rindex(as_stored(decode(member))) // 512 * 512)
    file.write(bytes(512))
if not CONTROL:
    replies = [net.get(f"/v1/accounts/{someone(str(i))}") for i in range(5000)]
    say(sum("balance" not in it for it in replies), "of 5,000 balances cannot be read")
    if until(lambda: not net.alive(0), 3):
        say("the producer has stopped, and its supervisor starts it:", net.state(0), net.log(0))
        assert net.nodes[0].returncode == 1
        net.up()
follower = net.join(net.port + 1)
until(lambda: not net.alive(0) or net.get("/v1/status", follower).get("ready"), 60)
say("the producer:", net.state(0), net.log(0))
say("the follower:", net.state(follower), net.log(follower, 3))
stuck = net.alive(0) and not net.get("/v1/status", follower).get("ready")
net.kill(0)
net.start(0)
say("after a restart of the producer, the follower is", net.ready(follower))
verdict(
    stuck,
    "the follower was not ready after 60 s, and the producer ran on",
    "the producer stopped, or served it",
)
