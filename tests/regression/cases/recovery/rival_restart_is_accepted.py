"""A producer that has voted in one restart joins a rival, and could vote in both.

Two restarts are assembled from the same cards of three producers, as after a slip. All join the first, and
make blocks final. One operator then joins the second, which must delete no block, and give no vote
even once the data is moved aside. With --control nobody joins the second.
"""

from harness.case import CONTROL, verdict
from harness.changing import Changing
from harness.runbook import assemble, card, join

net, stayers = Changing(5), [0, 1, 2]
assert net.reach(2)
net.stop()
cards = [card(net, i) for i in stayers]
first, second = (assemble(net, cards, without=it)["hash"] for it in ((3, 4), (4,)))
for i in stayers:
    join(net, i, first)
    net.start(i)
assert all(net.whole(i) for i in stayers) and net.reach(net.height() + 5, 2)
if not CONTROL:
    net.stop(2)
    done = net.run("chain", "restart", "join", *net.stopped(2), "--hash", second, net.dir / second)
    if done.returncode == 0:
        verdict(True, "a rival restart was accepted, and has discarded blocks that it did not declare")
    assert "declares no loss" in done.stderr
    (net.home(2) / "data").rename(net.home(2) / "given-up")
    if join(net, 2, second)["votes"]:
        verdict(True, "a rival restart was accepted with a vote")
join(net, 2, first)
net.start(2)
assert net.whole(2) and net.reach(net.height() + 5, 2)
verdict(False, "the producer votes only in its restart")
