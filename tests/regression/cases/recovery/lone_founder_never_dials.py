"""The founder of a chain that has grown from one producer never dials its seeds if its disk is empty.

A chain grows from one producer to four. The founder loses its machine, and is set up at another address, with
the other three as seeds. By the genesis no producer is missing, so it dials nobody. It logs that the chain
has stopped, and advises `--trust-disk`, with which it makes a second chain final. With --control the chain
begins with two producers.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.changing import Changing

net = Changing(2, 2) if CONTROL else Changing(1, 3)
assert all(net.change("--add", net.home(i) / "card.json") for i in range(net.producers, 4))
net.producers = 4
assert all(net.whole(i) for i in range(4))
net.json("transfer", someone("ann"), 5)
net.kill(0)
shutil.rmtree(net.home(0) / "data")
for name in ("listen", "advertise"):
    net.edit(0, f'{name} = "127.0.0.1:{net.port + 1}', f'{name} = "127.0.0.1:{net.port + 11}')
net.set_seeds(0, 1, 2, 3)
net.start(0)
is_back = net.whole(0, 30)
say(net.states(), net.log(0, 3))
verdict(not is_back, "the founder has not found the running chain after 30 s", "the founder votes again")
