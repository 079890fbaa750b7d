"""F2550: a stream that is resumed with `after=HEIGHT` silently skips a final deposit after a restore.

A shop's program reads /v1/events, keeps the last final height, and resumes with it, which is the first form
that the manual gives. The chain is restored from a backup that is 40 blocks old, and a customer pays. The
node takes a height that its chain has not reached, with status 200, is silent until it has passed it, and
never lists the deposit. With --control the node only restarts.

Promise: docs/reference/api.md, "A `final` event comes for every later height, once and in order".

Cause: the route in crates/api checks only a full id in `resume` or `Last-Event-ID`. A bare height above the
base of a restart that has declared a loss could be refused, unless the request names the timeline.
"""

import threading
import time
import urllib.request
from contextlib import suppress
from http.client import HTTPException
from urllib.error import HTTPError

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.loopback import OPENER
from harness.net import Net
from harness.operating import lose_disks

heights = [0]
events: list[str] = []
refusals: list[int] = []


def follow() -> None:
    while not refusals:
        with suppress(OSError, HTTPException):
            try:
                request = urllib.request.Request(f"{net.api(0)}/v1/events?after={heights[-1]}")
                for line in OPENER.open(request, timeout=60):
                    field, _, value = line.decode().partition(":")
                    if field == "id":
                        heights.append(int(value.split(".")[0]))
                    events.append(value)
            except HTTPError as refusal:
                refusals.extend([refusal.code] * (refusal.code not in (429, 503)))
        time.sleep(0.5)


net = Net()
net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
threading.Thread(target=follow, daemon=True).start()
wait_for(lambda: heights[-1] >= 55, 60, "the stream")
net.stop()
before = heights[-1]
if not CONTROL:
    lose_disks(net)
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready", net.log(0)
deposit = net.json("transfer", someone("shop"), 25)
say(f"the program had block {before}, and the deposit is in block {deposit['height']}")
assert until(lambda: refusals or heights[-1] > max(before, deposit["height"]) + 5, 60)
say("the program is at block", heights[-1], "and its refusals are", refusals)
assert not (CONTROL and refusals)
is_told = refusals or any(deposit["id"] in it for it in events)
verdict(not is_told, "a final deposit was skipped with no error", "it was listed, or the stream was refused")
