"""One cut-off node behind a balancer switches off the correction of a vote's date, and an earlier vote wins.

The member has one device, whose clock is a minute slow. Their `yes` gets the chain's time, and is held by
follower 1, which is cut off. Their later `no` goes through nginx, where follower 1 answers `/v1/status`. As
that is stale, the vote keeps the device's date, a minute before the `yes`. It is reported final. The link
returns, and `yes` replaces it. With --control nginx has only the producer.
"""

import os
import subprocess
import time
from pathlib import Path

from harness.addresses import sheet
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Laggard
from harness.net import ballot

link = Laggard(block_time="1s")
net = link.net
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
time.sleep(2)


def vote(choice: str, api: str, timeout: str) -> subprocess.CompletedProcess[str]:
    words = net.command(*ballot(treasury, "vote", "agm", choice, "--timeout", timeout), key=key, api=api)
    library = str(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1")))
    env = {**os.environ, "LD_PRELOAD": library, "FAKETIME": "-60s", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    done = subprocess.run(words, capture_output=True, text=True, env=env)
    say(f"vote {choice}: [exit {done.returncode}]", done.stdout, done.stderr)
    return done


assert "is unknown" in vote("yes", link.api_that_cuts(), "3s").stderr, "the follower must hold the vote"
wait_for(lambda: net.get("/v1/status", 1)["stale"])
time.sleep(5)
# nginx passes over the follower's 503s, but the status is served by any node.
servers = [f"127.0.0.1:{net.port + 2} max_fails=0"] * (not CONTROL) + [
    f"127.0.0.1:{net.port} {'backup' * (not CONTROL)}"
]
no = vote("no", balancer(servers, "proxy_next_upstream error timeout http_503 non_idempotent;"), "20s")
assert no.returncode == 0 or "nothing was sent" in no.stderr
link.cut = False
assert net.ready(1) == "ready"
time.sleep(8)
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", tally)
lost = no.returncode == 0 and tally["yes"] == "1"
verdict(lost, "the earlier vote replaced the latest, which was final", "the latest vote stands")
