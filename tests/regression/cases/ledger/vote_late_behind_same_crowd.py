"""A vote that is acknowledged a minute before its deadline is still judged late behind a stranger's calls.

F12's fix gives each locked contract a lane of its own. So the stranger, who is no member, aims the same calls
at the ballots themselves, while another ballot's tally locks them for a few blocks. That is simpler than F12,
since it needs no contract of the stranger's. Default genesis and settings. With --control there is no crowd.
"""

import json
import random
import time
from datetime import UTC, datetime

from harness.addresses import crowd, sheet
from harness.case import CONTROL, broken, say, verdict
from harness.loopback import http
from harness.net import Net, ballot
from harness.signing import Account, call

net = Net(block_time="2s")
key, address = net.user()
stranger = Account(net, 0)
net.json("transfer", stranger.address, 100)
made = net.treasury(sheet([("voter", address, 90), *crowd(30_000)]))
treasury, ballots = made["treasury"], made["ballots"]
net.json(*ballot(treasury, "open", "first", "Agreed?"))
net.json(*ballot(treasury, "close", "first"))
calls = [
    stranger.sign(call(ballots, "junk", random.randbytes(65_536), 10))[1]
    for _ in range(0 if CONTROL else 1700)
]
closes = int(time.time()) + 70
net.json(
    *ballot(
        treasury,
        "open",
        "agm",
        "Agreed?",
        "--closes",
        datetime.fromtimestamp(closes, UTC).strftime("%Y-%m-%dT%H:%M:%SZ"),
    )
)
net.begin("running", *ballot(treasury, "tally", "first"))
taken = 0
for first in range(0, len(calls), 25):
    taken += json.dumps(http(net.api(0) + "/v1/transactions", calls[first : first + 25], 30)[1]).count(
        '"accepted"'
    )
vote = net.json(*ballot(treasury, "vote", "agm", "yes"), "--wait", "none", key=key)
ahead = closes - time.time()
say(f"{taken} calls of the stranger were taken; the vote was acknowledged {ahead:.0f} s before the deadline")
if ahead < 10:
    broken("the set-up was too slow")
ended = net.ended(vote["id"])
say(
    "the vote:",
    ended["status"],
    (ended.get("failure") or {}).get("message", ""),
    "; the stranger has spent",
    100 - net.balance(stranger.address) / 1e6,
    "coins",
)
verdict(
    ended["status"] == "failed",
    f"a vote that was acknowledged {ahead:.0f} s before the deadline was not counted",
    "the vote counted",
)
