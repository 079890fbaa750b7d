"""One of five producers is down, and another's disk takes 2.5 s for each sync. The other three are sound.

The slow one keeps running blocks, but its votes always come too late, so nothing becomes final. Since its
height rises, the majority waits 8 s for it after every few blocks for as long as the disk is slow, and gains
nothing. Release 0.4.0 gave such waits up after 40 s. With --control that producer is down too.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.faults import delay_syncs
from harness.net import Net

SLOT_S, WATCHED_S = 0.3, 40
net = Net(5)
assert net.reach(10)
net.kill(4)
if CONTROL:
    net.kill(3)
else:
    delay_syncs(net, 3, 2.5)


def heights() -> tuple[int, int]:
    status = net.get("/v1/status")
    return status["confirmed_height"], status["final_height"]


wait_for(lambda: heights()[0] - heights()[1] > 140, 240, "a long lack of finality")
before = heights()
time.sleep(WATCHED_S)
blocks, finals = (now - then for now, then in zip(heights(), before, strict=True))
said = f"{blocks} of {WATCHED_S / SLOT_S:.0f} slots had a block, and {finals} blocks became final"
say(said)
verdict(blocks < 0.6 * WATCHED_S / SLOT_S and not finals, f"the majority waits in vain: {said}", said)
