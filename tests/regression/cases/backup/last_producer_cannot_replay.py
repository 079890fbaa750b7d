"""A chain's only producer has had its key replaced as the manual says, so for a moment it had two. Later its
state is damaged. A lone producer should then replay its whole history, and every block is on its disk. But
the replay reads old segments only while the state that it has reached has one producer, so it stops at the
change. The chain never goes on, and `restore` cannot mend the home either. With --control the key was never
replaced.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict, wait_for
from harness.operating import change, seat
from harness.operators import Operators

net, last = Operators(1, 1, "30ms", settings=["chain.keep_blocks=64"]), 0 if CONTROL else 1
if not CONTROL:
    seat(net, [0], 1)
    change(net, [1, 0], "--remove", "node0")
    assert net.whole(1)
net.stop(1 - last)
paid = net.json("transfer", someone("payee"), 5, api=net.api(last))
wait_for(lambda: net.get("/v1/status", last)["first_height"] > paid["height"] + 64)
say("the producer holds blocks", net.get("/v1/holdings", last)["blocks"])
net.stop(last)

net.files(last, "state-*.pack")[0].unlink()
net.start(last)
state = net.ready(last, 20)
say("after the damage it is", state, net.log(last, 3))
if state != "ready":
    net.kill(last)
    net.run("restore", "--home", net.home(last), net.home(last))
    net.start(last, trust_disk=True)
    say("with --trust-disk it is", net.ready(last, 20), net.log(last, 3))
verdict(state != "ready", "a lone producer that holds every block cannot recover", "it replayed its history")
