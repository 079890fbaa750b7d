"""A follower that was down during a change of the chain calls itself ready before it has caught up.

Its upstream's certificates come before the handover that lets it read them. That is a race, so it is tried
several times. With --control nothing changes meanwhile.
"""

import re

from harness.case import CONTROL, say, verdict
from harness.changing import Changing

net = Changing(1, 1, block_time="100ms")
for price in range(2, 22):
    net.kill(1)
    assert CONTROL or net.change("--set", f"unit_price={price}")
    final = net.height() + 10
    assert net.reach(final)
    net.start(1)
    assert net.ready(1) == "ready"
    height = int(re.findall(r"ready=true height=(\d+)", net.whole_log(1))[0])
    say("ready at", height, "and final before its start:", final)
    if height < final:
        verdict(True, "it was ready before it had caught up")
verdict(False, "it always caught up first")
