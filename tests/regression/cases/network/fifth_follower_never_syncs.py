"""Five followers join four producers by the steps in docs/tasks/operator.md, with one seed and default
settings.

The fifth never gets a block. Each producer has one place, though settings.toml says that "a node feeds at
least two", and a follower without `--advertise` feeds nobody. Its log and status say only "connecting", and
no producer logs anything. `--control` starts four followers.
"""

import re

from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(producers=4)
for _ in range(4 if CONTROL else 5):
    last = net.join(net.port + 1)
    net.ready(last, 60)
say(net.states(), net.get("/v1/status", last).get("reason"), net.log(last, 4))
is_stuck = net.height(last) < 1 and not re.search("place|full|room", net.whole_log(last))
verdict(is_stuck, "the last follower has no block after 60 s, and nothing says why", "it did not show")
