"""A producer that accepted an emergency restart under 0.4.0 cannot go back to 0.4.0, though it is on rules 4.

Its operator gave only the hash, long before the upgrade. Today's node rewrites the file `restarts` as it
starts, in a form that 0.4.0 calls damaged. With --control the operator gave the pledges too.
"""

from harness.case import CONTROL, WORK, fourth_release, say, verdict
from harness.changing import Changing

net, stayers = Changing(5, binary=fourth_release()), [0, 1, 2]
assert net.reach(3)
net.stop()
hash = net.json("chain", "restart", "plan", "--home", net.home(0), "--without", "node3", "node4")["hash"]
files = [WORK / f"{i}.pledge" for i in stayers]
for i in stayers:
    terms = ("--without", "node3", "node4", "--hash", hash, "--out", files[i])
    net.json("chain", "restart", "sign", "--home", net.home(i), *terms)
for i in stayers:
    given = files if CONTROL or i == 1 else []
    net.json("chain", "restart", "accept", "--home", net.home(i), "--hash", hash, *given)
net.count = 3
net.up()
assert net.reach(net.height() + 5)
net.upgrade()
net.stop()
net.binary = fourth_release()
for i in stayers:
    net.start(i)
states = [net.ready(i, 20) for i in stayers]
say(states, net.log(0, 2))
verdict(any("exit" in it for it in states), f"0.4.0 does not start again: {states}", "0.4.0 goes on")
