"""One empty disk stops a chain whose three other producers are up and sound, if two have lost their marks.

After a power cut, one producer of four has a new disk, and two others run in containers that were made anew.
Those two wait for the empty one's answer, and it waits for their votes. Under 0.4.0 the chain went on by
itself. With --control the marks are kept.
"""

import shutil

from harness.case import CONTROL, WORK, say, verdict
from harness.operators import Operators
from harness.runbook import restart

net = Operators(4, start=False)


def moves() -> bool:
    goes_on = net.ready(1, 30) == "ready" and net.reach(net.height(1) + 5, 1, 10)
    say(net.states(), net.log(0, 2), net.log(1, 2))
    net.kill(0, 1, 2, 3)
    return goes_on


def start() -> bool:
    for i in range(4):
        net.marks[i] = WORK / f"state{i}"
        net.start(i)
    return moves()


assert start()
shutil.rmtree(net.home(0) / "data")
for i in () if CONTROL else (1, 2):
    shutil.rmtree(WORK / f"state{i}")
goes_on = start()
assert goes_on or (restart(net, range(4)) and moves())
verdict(not goes_on, "all four are up, and the chain waits for a restart", "the chain goes on")
