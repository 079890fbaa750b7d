"""An archive of 0.3.0 that lacks a segment loses all histories and books at the upgrade.

Its index is whole, and answers. Only an index of 0.4.0 is converted, so this one is thrown away, and the new
one waits at the gap for ever. With --control no segment is lost.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, third_release, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=third_release())
net.json("transfer", someone("ann"), 5)
assert net.reach(1100, seconds=120)
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"
assert until(lambda: http(history)[0] == 200, 30)
net.stop(0)
if not CONTROL:
    net.files(0, "whole-*")[1].unlink()
net.up()
assert until(lambda: http(history)[0] == 200, 30)
net.upgrade()
answers = until(lambda: http(history)[0] == 200, 15)
say("it answers", str(http(history))[:200], net.log(0, 3))
verdict(not answers, "the upgrade has destroyed the histories", "they outlive the upgrade")
