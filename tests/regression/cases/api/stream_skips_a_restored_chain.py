"""After a restore, a resumed event stream silently skips a final deposit.

A program credits deposits from /v1/events, and resumes with `Last-Event-ID` as the manual says. The chain is
restored from a backup that is 60 blocks old, and makes new blocks at heights that the program has seen. The
stream resumes with status 200, and is silent until the chain has passed the old height. It must be refused
at once, and also after that. With --control the node only restarts, and the deposit must be listed.
"""

import threading
import time
import urllib.request
from contextlib import suppress
from http.client import HTTPException
from urllib.error import HTTPError

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.loopback import OPENER, http
from harness.net import Net
from harness.operating import lose_disks

ids: list[str] = []
events: list[str] = []
refusals: list[int] = []


def follow() -> None:
    while not refusals:
        headers = {"Last-Event-ID": ids[-1]} if ids else {}
        with suppress(OSError, HTTPException):
            try:
                for line in OPENER.open(urllib.request.Request(f"{net.api(0)}/v1/events", None, headers)):
                    field, _, value = line.decode().partition(":")
                    {"id": ids, "data": events}.get(field, []).append(value.strip())
            except HTTPError as refusal:
                refusals.extend([refusal.code] * (refusal.code not in (429, 503)))
        time.sleep(0.5)


net = Net()
net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
threading.Thread(target=follow, daemon=True).start()
wait_for(lambda: len(ids) >= 60, 60, "the stream")
net.stop()
before = max(int(it.split(".")[0]) for it in ids)
if not CONTROL:
    lose_disks(net)
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
assert net.ready(0, 60) == "ready", net.log(0)
deposit = net.json("transfer", someone("shop"), 25)
say(f"the program had block {before}, and the deposit is in block {deposit['height']}")
is_told = until(lambda: refusals or any(deposit["id"] in it for it in events), 5)
say("its last blocks are", ids[-3:], "and its refusals", refusals)
assert net.reach(before + 20) and not (CONTROL and refusals)
if not CONTROL:
    is_told = is_told and http(f"{net.api(0)}/v1/events?resume={ids[-1]}", timeout=3)[0] == 400
verdict(not is_told, "a final deposit was skipped with no error", "it was listed, or the stream was refused")
