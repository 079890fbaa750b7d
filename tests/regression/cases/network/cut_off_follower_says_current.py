"""A cut-off follower whose clock is stepped back says that it is current, with an age of 0, until the clock
has made up the step.

Blocks come every 2 s. The follower's link goes silent, and its fast clock is set right at about the same
time. Someone is then paid. Half a minute later the follower still gives the old balance as current, even to
`max_age_ms=1000`, and calls the final payment unknown. --control leaves the clock alone, and the follower
answers 503.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.faults import nft, set_clock, with_clock
from harness.loopback import http
from harness.net import Net

net = Net(1, followers=1, block_time="2s", start=False)
set_clock(1, 3600)
net.start(0)
net.start(1, *with_clock(1))
assert [net.ready(i) for i in range(2)] == ["ready"] * 2
time.sleep(4)
nft([f"tcp {way} {net.port + 1} drop" for way in ("dport", "sport")])
set_clock(1, 3600 if CONTROL else 0)
time.sleep(10)
payee = someone("payee")
paid = net.json("transfer", payee, 5)["id"]
time.sleep(30)
say("the producer:", net.state(0), net.get(f"/v1/accounts/{payee}"))
answers = [
    http(net.api(1) + it)
    for it in (f"/v1/accounts/{payee}?max_age_ms=1000", f"/v1/transactions/{paid}", "/v1/health")
]
say("the follower:", *(f"\n{'':12}{status} {str(reply)[:200]}" for status, reply in answers))
say(
    "its status:",
    {
        key: it
        for key, it in net.get("/v1/status", 1).items()
        if key in ("ready", "stale", "age_ms", "final_height")
    },
)
verdict(
    answers[0][0] == 200,
    f"cut off for 40 s, the follower answered {answers[0][0]} to a read that allowed an age of 1 s",
)
