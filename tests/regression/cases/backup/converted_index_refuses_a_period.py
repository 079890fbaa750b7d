"""A converted index cannot give a history from a time, even one long after its gap.

An archive of 0.4.0 gives up a segment in the middle of its chain, and is upgraded. The conversion writes no
stamps. So the search for `from_time` reads blocks, and fails once its halving meets a given-up one, although
the time that was asked for lies after the upgrade. With --control no segment is lost.
"""

from harness.case import CONTROL, fourth_release, say, until, verdict
from harness.coop import Coop
from harness.loopback import http

coop = Coop(
    block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release()
)
net = coop.net
assert net.reach(1100, seconds=120)
history = f"{net.api(0)}/v1/accounts/{coop.at}/history"
assert until(lambda: http(history)[0] == 200, 30)
net.stop(0)
segments = net.files(0, "whole-*")
for segment in [] if CONTROL else segments[8:14]:
    segment.unlink()
net.up()
if not CONTROL:
    net.forget_missing(0)
net.upgrade()
coop.do("dividend", 300, "--id", "q2")
assert until(lambda: http(history)[0] == 200, 30)
last = http(history)[1]["entries"][-1]
status, page = http(f"{history}?from_time={last['time']}", timeout=15)
say("from the time of block", last["height"], "it answers", status, str(page)[:200])
assert status in (200, 410, 503)
verdict(status != 200, "a period after the upgrade cannot be listed", "the period is listed")
