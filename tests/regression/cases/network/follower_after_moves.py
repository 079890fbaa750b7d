"""A running follower is stranded for good once the producers have moved, one at a time, by the documented
steps.

It has the seeds that `genesis assemble` printed: all four producers. A follower with four seeds keeps no
address that it learns (`Leads::add_seeds`), though it was fed all along by producers that knew every new
address.

Right: "It tells the others", and a follower "finds a place by itself". Wrong: it dials the four old addresses
for ever.

--control gives the follower one seed in place of four, so that it keeps what it learns.
"""

import re
import time

from harness.case import CONTROL, say, verdict
from harness.loopback import free_ports
from harness.operators import Operators

net = Operators(4, 1, start=False)
if CONTROL:
    file = net.home(4) / "settings.toml"
    file.write_text(re.sub(r"(?m)^seeds = .*$", f'seeds = ["{net.made["seeds"][0]}"]', file.read_text()))
net.up()
first = free_ports(4)
for i in range(4):
    net.stop(i)
    for name in ("advertise", "listen"):
        net.edit(i, f'{name} = "127.0.0.1:{net.port + 2 * i + 1}"', f'{name} = "127.0.0.1:{first + i}"')
    net.start(i)
    net.whole(i)
    time.sleep(12)
    say(f"producer {i} has moved:", net.states())
state = net.ready(4, 40)
say(net.states(), net.log(4, 2))
verdict(state != "ready", "the follower never finds the moved producers", "the follower goes on")
