"""After about thirty changes, the last founder never comes back if it loses its disk.

Three of four producers are replaced, and the price is changed now and then. Then the fourth loses its disk.
Knowing only the genesis, it takes its peers for strangers, reads them at 16 KiB a second, and closes each
link after 3 s. The handovers come in one message that takes longer than that. With --control the price is
never changed, so they take less.
"""

import shutil

from harness.case import CONTROL, say, verdict
from harness.changing import Changing

net, loser, spared = Changing(4, 3, "100ms"), 3, 5
for price in range(2, 2 if CONTROL else 26):
    assert net.change("--set", f"unit_price={price}")
net.producers = net.count
for old in range(3):
    assert net.change("--add", net.home(4 + old) / "card.json", via=spared)
    assert net.change("--remove", f"node{old}", via=spared)
    assert net.reach(net.height(spared) + 10, spared) and all(net.whole(i) for i in net.seats(spared))
    net.stop(old)
net.kill(loser)
shutil.rmtree(net.home(loser) / "data")
net.set_seeds(loser, *net.seats(spared))
net.start(loser)
is_back = net.whole(loser, 45)
say("after", net.chain(spared)["epoch"], "changes:", net.states()[3:], net.log(loser, 3))
verdict(not is_back, "the producer is still at block 0 after 45 s", "the producer votes again")
