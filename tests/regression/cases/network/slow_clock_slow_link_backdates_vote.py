"""On one device with a slow clock, a vote over a slow link is dated before the vote that it corrects.

A clock that is behind is corrected only if the command's reads take under 2 s. The member's `yes` is
prompt, so it gets the chain's time, and is held by a follower that is cut off. Their later `no` goes to
the producer over a link of 600 ms, keeps the clock's date, which is a minute behind, and is reported
final. The follower's link returns, and `yes` replaces it. With --control the second link is fast.
A member who is told that the node was slow votes again over a fast link, and that vote must stand.
"""

import subprocess
import time

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard, Relay
from harness.net import ballot

link = Laggard(block_time="1s")
net = link.net
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
time.sleep(2)


def vote(api: str, *more: str) -> subprocess.CompletedProcess[str]:
    clock = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "-60s"]
    words = net.command(*ballot(treasury, "vote", "agm", *more), key=key, api=api)
    done = subprocess.run([*clock, *words], capture_output=True, text=True)
    say("vote", *more, f"[exit {done.returncode}]", done.stderr.strip()[-300:])
    return done


assert "is unknown" in vote(link.api_that_cuts(), "yes", "--timeout", "3s").stderr
far = Relay(lambda: net.port, 0 if CONTROL else 0.6)
second = vote(f"http://127.0.0.1:{far.port}", "no")
if "nothing was sent: the node was slow" in second.stderr and not CONTROL:
    assert second.returncode == 1
    second = vote(net.api(0), "no")
assert second.returncode == 0
link.cut = False
assert net.ready(1) == "ready"
time.sleep(8)
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", tally)
assert int(tally["yes"]) + int(tally["no"]) == 1
verdict(
    tally["yes"] == "1", "the earlier vote replaced the latest, which was final", "the latest vote stands"
)
