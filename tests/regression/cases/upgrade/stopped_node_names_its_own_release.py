"""A chain of 0.5.0 moves to rules 6, and a follower that still runs 0.5.0 stops with status 78.

Its log should name the release that it needs, and not "0.5.0", which is the one that has just stopped. The
proposal carries the proposer's version. With --control the follower is upgraded before the move.
"""

import subprocess

from harness.case import BINARY, CONTROL, capture, fifth_release, say, until, verdict
from harness.net import Net
from harness.operating import change

net = Net(1, 1, "100ms", binary=fifth_release())
net.binary = BINARY
for i in range(1 + CONTROL):
    net.stop(i)
    net.start(i)
    assert net.whole(i)
change(net, [0], "--rules", 6)
last = net.height()
assert until(lambda: not net.alive(1) or net.height(1) >= last, 60)
if net.alive(1):
    verdict(False, "the follower goes on")
say(net.state(1), net.log(1))
named = capture(r'install release "(.*?)"', net.whole_log(1))
own = subprocess.check_output([fifth_release(), "--version"], text=True).split()[-1]
verdict(named == own, f"release {own} asks for release {named}", f"it asks for release {named}")
