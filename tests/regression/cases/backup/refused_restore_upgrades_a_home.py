"""A `restore` that refuses has already upgraded the home, so that its own release no longer starts.

A chain still runs 0.3.0. An operator tries this release's `restore` on a stopped home, with a copy of its
data, and is refused for want of --partial. Release 0.3.0 no longer starts on that home, although the manual
says that the way back ends only with the first new block. With --control no restore is tried.
"""

from harness.case import BINARY, CONTROL, WORK, say, sh, third_release, verdict
from harness.operators import Operators

net = Operators(1, 0, "100ms", binary=third_release())
assert net.reach(10)
net.stop()
sh("cp", "-a", net.home(0) / "data", WORK / "copy")
net.binary = BINARY
assert CONTROL or net.run("restore", "--home", net.home(0), WORK / "copy").returncode == 1
net.binary = third_release()
net.start(0)
state = net.ready(0, 60)
say(state, net.log(0))
verdict(state != "ready", f"after a refused restore, the home's own release ends with {state}", "it starts")
