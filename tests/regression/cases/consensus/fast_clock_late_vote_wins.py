"""A vote that is slow to reach its node replaces the member's later vote, if the device's clock is ahead.

The member asks for `yes` on a laptop whose clock is a minute fast, and the link stalls. They give up on
it and vote `no` on a device with a right clock, which is reported final. The link returns. The laptop's
date is now bounded by the chain's time at the late reading, not at the asking, so it passes the `no`. The
row "a slow node and a clock that is ahead" of vote_dates.json forbade this, and was deleted. --control
leaves the clock right.
"""

import subprocess
import threading
import time

from harness.addresses import sheet
from harness.case import CONTROL, say, spawn, verdict
from harness.laggard import Relay
from harness.net import Net, ballot

net = Net(block_time="2s")
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
link, stalled, mended = Relay(lambda: net.port), threading.Event(), threading.Event()


def stall(data: bytes) -> None:
    if b" /v1/contracts/" in data[:30]:
        stalled.set()
        mended.wait()


link.watch = stall
clock = [] if CONTROL else ["faketime", "-f", "+60s"]
words = net.command(*ballot(treasury, "vote", "agm", "yes"), key=key, api=f"http://127.0.0.1:{link.port}")
first = spawn("env", "FAKETIME_DONT_FAKE_MONOTONIC=1", *clock, *words, stderr=subprocess.PIPE, text=True)
assert stalled.wait(10)
time.sleep(6)
assert net.run(*ballot(treasury, "vote", "agm", "no"), key=key).returncode == 0
mended.set()
say("the earlier command:", first.communicate()[1].strip(), f"[exit {first.returncode}]")
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", tally)
verdict(
    tally["yes"] == "1", "the earlier vote replaced the latest, which was final", "the latest vote stands"
)
